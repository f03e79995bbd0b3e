# api-older-leader-overlooks-a-uid: a leader of 0.4.0 overlooked the uid of a VM that was to start again

**Fixed.** Found by an independent check of upgrades, by a model.

**How it shows.** It refused the start for a false reason, or made a new VM.

**Cause.** The guard went by a mark that 0.4.0 has too.

**Fix.** Controllers' heartbeats have a new mark, and the start is refused while one lacks it.

**Tests.** `older_leader_overlooks_a_uid`, in two forms.

**Cost.** None.
