# rolls-any-halt-keeps-a-hold: a short silence closed every patched host of a roll whose window had closed

**Fixed.** Found by an independent check of overlapping jobs, by a model.

**How it shows.** `held` went on naming a host that was well again, and no patched host took a guest.

**Cause.** Any halt kept the last hold, whatever its cause.

**Fix.** Only a halt for harm does.

**Tests.** `blip_after_a_window_closes_patched_hosts`.
