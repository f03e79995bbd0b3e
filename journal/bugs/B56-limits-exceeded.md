# B56: a budget, a policy and the fleet's ceiling could each be exceeded

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** After the store was emptied, a guest was moved while another of its budget of one was split between two silent hosts. A move that waited was let go to a host that a new policy forbade. And with `--max-in-flight 1` and three cells, three moves ran at once.

**Cause.** A leader counted only the moves that it knew of. It looked at the rules again only for `never_move`. And every cell got at least one place of the ceiling.

**Fix.** While two hosts of a cell have not been heard by its leader, that cell says that its count may be short, and no cell is granted a place.
Until its handover, a move is aborted if the rules forbid it or its destination; one that has not begun is planned again after any change to its guest's rules, or if its job's ceiling is lowered.
A ceiling that is lower than the number of cells is kept as a budget of all guests.

**Test.** `emptied_store_lets_a_budget_be_exceeded`, `waiting_move_ignores_a_new_policy` and `fleet_ceiling_is_exceeded_by_its_cells` all failed before the fix. Each case then passed 5 runs of 5, on a loaded machine. The unit tests are `Rules.ACellThatMayNotKnowAllOfItsMovesSaysSo` and `Jobs.APreparedMoveIsNotLetGoUnderALowerCeiling`.

**Cost.** After each election, no guest that has a budget moves while two listed hosts of one cell have yet to report and are not declared dead. That includes hosts that are listed and not yet installed. Under so low a ceiling, nothing starts while any cell lacks a leader. A first fix waited only after the store's id had changed, but a store that returns with old disks keeps its id (`old` shows that).

**Review.** A second reader showed on running processes that two hosts which are listed and not yet started stop every move that has a budget, and that the job did not say why (`unstarted_cell_stops_budgeted_moves`). The wait can't be told from one after an emptied store, and stays. Each waiting guest now gives the reason and the remedy.
