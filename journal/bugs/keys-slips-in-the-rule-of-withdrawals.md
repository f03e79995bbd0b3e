# keys-slips-in-the-rule-of-withdrawals: the rule that keeps a withdrawal in force refused sound tokens, and let one back

**Fixed.** Found by an independent check of [that rule](keys-fresh-copy-undoes-a-withdrawal.md), by a model.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A controller returned with an old disk, and all refused every later token | it took what its file lacked for withdrawn | a file with an earlier date withdraws nothing | `old_disk_shuts_out_every_token` |
| A restarted controller gave 401 for 1.7 s to a token that had been put back | it obeyed a dead controller's list until it saw the death | it gives 503 while that is in doubt | `restart_refuses_a_restored_token` |
| After one file with a future date, a withdrawal ended with its controller | all later installs got that same date | an install is later than any that was heard of | `future_date_undoes_later_withdrawals` |

**Cost.** To withdraw a token by moving an older file back, do so on every controller.
