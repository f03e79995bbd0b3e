# rolls-finished-cell-is-not-watched: a cell that had ended its part saw no harm while the job ran on

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** Every guest of a patched cell died during another cell's last soak, and the roll completed. An evacuation did the like (`job_ignores_a_loss_in_a_finished_cell`), and a cancellation missed a part that had failed (`cancel_leaves_a_failed_cells_host_closed`).

**Cause.** A roll's part waited only until the others had patched their last hosts, and an evacuation's part did not wait.

**Fix.** Each part tells the others whether its hosts are still watched, and no part of any job ends before all could.

**Cost.** A job of several cells ends up to a second later. As in one cell, an evacuated host can't be uncordoned until its whole job has ended.

**Test.** `finished_cell_is_not_watched`, and `Soaks.NoPartOfAJobEndsWhileAnotherWorksOrSoaks`.
