# rolls-turn-passes-while-a-patch-runs: a cell passed its turn while a patch command still ran

**Fixed.** Found by an independent check of recorded histories, by a model.

**How it showed.** Under `--max-hosts-down 1`, a cell's last host was skipped or overdue in mid-patch. The next cell patched a host beside it.

**Cause.** A part with no guest left was through, whatever was down.

**Fix.** While another cell awaits its turn, a part is not through until no host counts as down. A host that was rescued while its command runs counts too.

**Cost.** The next cell waits for that command.

**Test.** `turn_passes_while_a_patch_runs`, and `CellsOfARoll.OneKeepsItsTurnWhileTheCommandOfASkippedHostRuns`.
