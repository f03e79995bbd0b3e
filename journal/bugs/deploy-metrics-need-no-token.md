# deploy-metrics-need-no-token: the ports for metrics answer anybody

**Open.** Found by an independent reading of the documents, by a model.

**How it shows.** `/metrics` on a `metrics-listen` port names hosts, guests and jobs, with no token and no TLS. The programs open no such port by default, but the example files do.

**Cause.** Agents have no tokens, and their certificates name no address.

**No fix has been tried.** It needs a credential for monitoring that agents can check, and every Prometheus that scrapes 0.4 would have to change.

**Test.** `metrics_need_no_token` is expected to fail.
