# status-election-shows-no-pages-missing: a new leader showed a split guest with no page missing

**Fixed.** Found by an independent check of the dashboard, by a model.

**How it showed.** The destination was silent through an election. The move then had 0 pages missing, and 0 bytes arrived.

**Cause.** Figures that no host had given were shown as 0.

**Fix.** They are absent until the destination gives them, and `ferry` and the dashboard say "unknown". A move that had paused before the election keeps the figures of that moment.

**Test.** `election_shows_no_pages_missing` in tests/bugs, and status/figures_test.cc.

**Cost.** A client must allow for a move without `bytes_done`.
