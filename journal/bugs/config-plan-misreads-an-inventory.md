# config-plan-misreads-an-inventory: `ferry plan` forecast another fleet after a slip, and refused the API's own lists

**Fixed.** Found by a model that tried slips in operators' files.

**Cause.** An inventory's labels, selectors, racks and cells were not checked, so `"tier=db,cluster=a"` matched no rule, and `"east "` was another cell. Only `ferry inventory` left out dead hosts, and guests that are shut down or being deleted.

**Fix.** `forecast/listed_fleet.cc` applies the API's own checks, and leaves out what is gone, whoever wrote the file. A guest in conflict keeps a plan from fitting.

**Test.** `plan_misreads_a_slip`, and `forecast_test.cc`.
