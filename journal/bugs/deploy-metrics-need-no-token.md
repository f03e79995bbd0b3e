# deploy-metrics-need-no-token: the ports for metrics answer anybody

**Open.** Found by an independent reading of the documents, by a model.

**How it shows.** `/metrics` on a `metrics-listen` port names hosts, guests and jobs, with no token and no TLS. The programs open no such port by default, but the example files did. They now leave that line commented out, so nobody opens the port by copying them.

**Cause.** Agents have no tokens, and their certificates name no address.

**No token has been tried.** That needs a credential for monitoring that agents can check, and every Prometheus that scrapes 0.4 would have to change.

**Test.** `metrics_need_no_token` is expected to fail. `examples_open_a_port_for_metrics` holds the examples to it.
