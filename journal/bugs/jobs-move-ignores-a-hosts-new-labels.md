# jobs-move-ignores-a-hosts-new-labels: a guest was handed over to a host that no longer matched its selector

**Fixed.** Found by an independent check of jobs under faults, by a model.

**How it showed.** The destination's label changed during a pre-copy. The move went on, against `--on-hosts` or `--to-hosts`.

**Cause.** Only a policy's selector was checked again before the handover.

**Fix.** All three are, as the planner joins them.

**Test.** Both forms of `move_ignores_a_hosts_new_labels` in tests/bugs.

**Cost.** None.
