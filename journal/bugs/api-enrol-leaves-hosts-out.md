# api-enrol-leaves-hosts-out: `ferry enrol` exited with 0 though it could not see a host's domains

**Fixed.** Found by an independent check of the clients, by a model.

**How it shows.** It printed an empty table for a silent host whose old list had no match, for a host whose labels were unknown, for a named host that the selector left out, and under a leader of 0.3.

**Cause.** Each was taken for a host with nothing to enrol.

**Fix.** The first two get an item with an error, and the third a 422. While a controller runs 0.3 the request gets a 409.

**Tests.** `enrol_by_pattern_says_nothing_of_a_silent_host`, `enrol_by_selector_leaves_out_an_unheard_host`, `enrol_finds_nothing_under_a_leader_of_0_3` and `small_slips_of_the_client enrol`.

**Cost.** `ferry enrol` waits for the last controller's upgrade from 0.3.
