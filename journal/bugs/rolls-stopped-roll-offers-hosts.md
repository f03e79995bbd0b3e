# rolls-stopped-roll-offers-hosts: a roll that had stopped still called hosts safe to patch

**Fixed.** Found by an independent attempt to break earlier fixes, by a model.

**How it shows.** With no patch command, a roll that had halted in one cell offered a host in another, and so did a new leader for 0.4 s. Cancelling a paused roll offered its hosts again.

**Cause.** `Job::is_stopped()` listed two of the ways in which a job stands still.

**Fix.** It is now the opposite of `may_start_moves()`, and is true until this leader has examined the roll.

**Tests.** `other_cell_of_a_halted_roll_offers_hosts` in two forms, and `cancel_of_a_paused_roll_offers_hosts`.

**Cost.** Such a roll offers no host while one of its cells is not heard.
