# status-silent-rack-leaves-out-split-guests: a silent rack was said to have 0 guests, though split guests needed it

**Fixed.** Found by an independent check of the dashboard, by a model.

**How it showed.** A source's rack was cut off in post-copy, and its concern read "with 0 guests".

**Cause.** A split guest is placed on its destination, and only placed guests were counted.

**Fix.** The count includes each guest that is leaving a silent host, once.

**Test.** `silent_rack_leaves_out_its_split_guests` in tests/bugs, and status/figures_test.cc.

**Cost.** None.
