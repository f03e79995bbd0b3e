# rolls-each-kind-has-a-canary-at-once: each kind of hardware had its canary at the same time

**Fixed.** Found by a model, by reading, and then shown on real processes.

**How it showed.** Two hosts had an untried patch at once, in one cell or in two. Firmware that is bad for every kind cost the guests of one host of each, against P70.

**Cause.** A roll counted its unproven hosts for each kind alone.

**Fix.** One kind is on trial at a time (jobs/canaries.h). A cell claims the trial only while it has a canary, or has one empty and ready, so a cell that can't go on holds no other up.
The other kinds' first hosts are emptied meanwhile, as before, so the planner and the rehearsal are unchanged.
An independent check, by a model, made a first draft hang with `--canary-hosts 2`: such an empty host kept the second canary from its turn, and the first got no guest. A canary now gets guests at once while another kind waits. The same check had a host whose patch had failed in an earlier roll overtake the trial.

**Cost.** One patch and one soak for each further kind, during which the kinds that have passed widen. A silent canary keeps every untried kind waiting. `ferry plan` counts this only for the kinds of the first cell. A leader of 0.4 claims nothing.

**Test.** `each_kind_has_a_canary_at_once`, `two_canaries_of_two_kinds_hang`, `retried_host_overtakes_the_trial`, and `Canaries.TheKindsOfHardwareAreTriedOneAfterAnother`.
