# keys-fresh-copy-undoes-a-withdrawal: an old list that was copied to one controller let a revoked key in again

**Partly fixed:** for keys, as the last part says. The first fix below was undone, and the test for tokens is an expected failure. It refused a new token that only one controller had, which 0.4 accepts and two older tests demand.

 Found by an independent check of [an earlier fix](keys-withdrawal-reaches-one-controller.md), by a model.

**How it showed.** Every controller refused a key. The list from before was copied to the leader, which heard that host again and told the agents to. A removed token likewise worked again there. A withdrawal also ended when the only controller that had it was stopped in good order.

**Cause.** The file with the latest date prevailed, and a copy has a new date. A controller's last heartbeat had no lists.

**Fix.** A key is refused while any living controller's list has it. A token comes into use only once every living controller has it, and the refusal names one that lacks it. The last heartbeat keeps the lists.

We did not refuse every token that any living controller lacks. A controller that was down when a token was added would then shut it out everywhere, just by returning.

**Tests.** `fresh_copy_undoes_a_withdrawal` in three forms, which all failed before. `returning_controller_shuts_out_a_new_token` guards the choice above. The first draft let a token in for good if the copy came within a heartbeat of the removal; withdrawals_test.cc has that order.

**Cost.** An `--undo` or a new token must reach every running controller. A controller that starts with an old list of keys obeys only that until the others have answered, which takes two heartbeats. Meanwhile it gives 503 for a token that another's list lacks.

**A second fix** [was undone too](keys-slips-in-the-rule-of-withdrawals.md). One part of it stays: the last heartbeat of a controller that stops has its lists, so the form `stopped` passes.

**A third, for keys alone.** The second had failed because an `--undo` and an old copy look alike. So `ferry keys` now gives each list a serial number, in its first comment.
A reload is refused if its list has a lower number and lacks a key that is revoked. A controller that starts with such a list also obeys any other's that has a higher number, once it has heard it, which takes two heartbeats.
The rule of dates stays beside this, so a list that was written by hand, or by 0.4, spreads as it did.

Its cost is that an old file no longer takes a revocation back: that needs `--undo`, which gives a new number even if the folder comes from a backup that lacks the revocation. Tokens can't have this rule, since one is withdrawn by deleting its line by hand, which raises no number. They would first need a command for that.
