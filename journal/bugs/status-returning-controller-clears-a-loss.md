# status-returning-controller-clears-a-loss: a controller that had been cut off announced a loss as cleared

**Fixed.** Found by an independent check of the clients and connectors, by a model.

**How it showed.** A guest was lost and paged while the first controller was cut off. That controller reached the store again before it reached the guest's leader, and told the pager that the loss had cleared.

**Cause.** It judged a silent cell by that cell's last answer, even where another controller had since announced something newer.

**Fix.** Another process's event about a concern voids what the cells had said of it before. While a cell is silent, the concern is shown as announced, until the other cells account for all of it. Answers that were asked for before such an event announce nothing.

**Test.** `returning_controller_clears_a_loss` in tests/bugs.

**Cost.** A controller that takes over may announce its first concern one second later.
