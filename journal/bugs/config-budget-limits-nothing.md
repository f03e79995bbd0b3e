# config-budget-limits-nothing: a budget for each "cluster,zone" was accepted, and limited nothing

**Fixed.** Found by a model that tried slips in operators' files. Two guests with a budget of 1 were split at once.

**Cause.** `for_each` was checked as a selector and used as a key. The warning of an unused rule read it as a selector too, and so never came.

**Fix.** A rule that could never apply as meant is refused. `for_each` must be one label's key, and not `name`, which no two guests share, nor `rack` or `cell`, which no guest has. A rule's selector of guests can't ask for those two, nor for two values of one label.

**Test.** `budget_for_two_labels_limits_nothing`, and `model/rules_test.cc`.
