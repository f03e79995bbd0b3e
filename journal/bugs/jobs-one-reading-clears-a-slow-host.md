# jobs-one-reading-clears-a-slow-host: one high reading cleared a slow patched host

**Fixed.** Found by a unit test that failed after an unrelated change.

**How it showed.** A roll completed although a patched host had taken its guest at a twentieth of its speed. The same scene on 0.4 did so for 3 seeds of 10.

**Cause.** Delayed reports that came together made one reading three times too high, and the best reading counted.

**Fix.** A patched host's best rate goes by an average over about a second.

**Test.** `SlowSources.ReportsThatComeInABunchMakeNoHostSeemQuick`. It was not shown on the real programs.

**Cost.** None.
