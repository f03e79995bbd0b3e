# api-empty-restriction-restricts-nothing: an empty destination or selector was taken for none

**Fixed.** Found by a reading of the API, by a model.

**How it shows.** A script with an unset variable sent `"selector": ""`, and its job took every host.

**Cause.** Protobuf reads an empty string as one that was not given.

**Fix.** An empty `destination`, `destination_selector`, `selector`, `patch_level`, `host` or `host_selector` in a body gets 400. A list still takes an empty filter for none: it changes nothing, and `ferry` 0.4.0 sends such filters.

**Tests.** `test_no_route_takes_a_value_that_means_nothing` in test_api.py walks every route's keys.
