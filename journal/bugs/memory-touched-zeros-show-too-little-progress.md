# touched-zeros-show-too-little-progress: a move's size counted zeros, and its progress did not

**Fixed.** Found by a model, by reading.

**How it showed.** A guest without `huge_pages` had 16 MiB of data, and had touched 48 MiB of zeros. Its move's size was given as 64 MiB, so it went from a quarter done to completed.

**Cause.** Such a guest's source counts every page that has memory, since the destination must reserve as many. Only pages of data count as having arrived.

**Fix.** A move under way is shown with those zeros among its bytes done. Speeds still count only data. An agent that restarts forgets the zeros that had come, and the figure is then low by that much.
A first attempt took them off the size instead. A quick move then ended with a size that depended on which end was heard last.

**Test.** `touched_zeros_show_too_little_progress`.

**Cost.** None.
