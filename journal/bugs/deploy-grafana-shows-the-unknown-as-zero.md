# deploy-grafana-shows-the-unknown-as-zero: Grafana's dashboard showed 0 for what it did not know

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** With a guest lost and no controller up, "Needs attention" was 0. A paused roll had 0 s left, and one that had patched nothing was at 100%.

**Cause.** The queries filled an absent figure with 0, and measured every job in bytes.

**Fix.** The first two panels have no value then. A roll's progress is its share of finished hosts, for which `ferry_job_kind` tells rolls from other jobs.

**Test.** The three forms of `grafana_shows_the_unknown_as_zero` in tests/bugs, on a real Prometheus.

**Cost.** None.
