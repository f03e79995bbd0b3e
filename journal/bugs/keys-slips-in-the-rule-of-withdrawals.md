# keys-slips-in-the-rule-of-withdrawals: a second rule to keep a withdrawal in force refused sound tokens and keys

**Fixed,** by undoing that rule. Found by an independent check of it, by a model.

**The rule.** A key was refused while any living controller listed it. Each controller told the others which tokens had left its list, and read that back from its last heartbeat at a start. A list was dated from the reload that found another inode or mtime, and a dead controller's counted until every living one's was later. It passed every case of [the two](keys-fresh-copy-undoes-a-withdrawal.md) [open bugs](keys-dead-controllers-list-outlasts-a-rollback.md), and took a new token on one controller.

| how it showed | cause | what mended it, before the rule was undone | test |
| --- | --- | --- | --- |
| A controller returned with an old disk, and all refused every later token | it took what its file lacked for withdrawn | a file with an earlier date withdraws nothing | `old_disk_shuts_out_every_token` |
| A restarted controller gave 401 for 1.7 s to a token that had been put back | it obeyed a dead controller's list until it saw the death | 503 while that is in doubt | `restart_refuses_a_restored_token` |
| After one file with a future date, a withdrawal ended with its controller | all later installs got that same date | an install is later than any that was heard of | `future_date_undoes_later_withdrawals` |
| A controller that was down during an `--undo` had that host refused again | any living controller's list counted | nothing | none |

The last is the hard one: an `--undo` and a fresh copy of an old list look alike. The next attempt should have `ferry keys` date each revocation and each undoing in the list itself.

**What stays.** `returning_controller_takes_a_removed_token` failed once, since the API checked tokens before its first heartbeat. Requests now wait for that, until 2 s after the start. If there has been none by then, changes get 503.

**Cost.** Those two bugs are open again.
