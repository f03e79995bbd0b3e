# keys-fresh-copy-undoes-a-withdrawal: an old list that was copied to one controller let a revoked key in again

**Fixed.** Found by an independent check of [an earlier fix](keys-withdrawal-reaches-one-controller.md), by a model.

**How it showed.** Every controller refused a key. The list from before was copied to the leader, which heard that host again and told the agents to. A removed token likewise worked again there. A withdrawal also ended when the only controller that had it was stopped in good order.

**Cause.** The file with the latest date prevailed, and a copy has a new date. A controller's last heartbeat had no lists.

**Fix.** A key is refused while any living controller's list has it. Each controller also tells the others which tokens have left its own list, and all refuse those. A new token has left no list, so it works wherever it is installed. A controller that starts reads its last heartbeat, so that record outlasts a restart. The heartbeat of a controller that stops keeps the lists.

**Tried in vain.** An earlier fix took a token into use only once every controller had it. It was undone, since 0.4 accepts a new token on one controller.

**Tests.** `fresh_copy_undoes_a_withdrawal` in three forms, which all failed before, and withdrawals_test.cc. `returning_controller_shuts_out_a_new_token` guards new tokens.

**Cost.** An `--undo`, or a token that is put back, must reach every running controller. One that returns with a list from before an `--undo` has that key refused again, and `files_differ` is raised. A heartbeat has up to 1,024 withdrawals of 8 bytes, one for each role of a token. A start takes one more read of the store.

**What that read showed.** `returning_controller_takes_a_removed_token` failed, since the API checked tokens before the first heartbeat, and the read had widened that gap. Requests now wait for the first heartbeat, until 2 s after the start. If there has been none by then, changes get 503.
