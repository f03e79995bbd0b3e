# api-refused-request-acts-late: a request that was refused was carried out by its late first copy

**Fixed.**

**How it showed.** The network held a `job resume` until `ferry` had repeated it, and the repeat was refused. The operator then skipped the failed host. The first copy arrived, and the halted roll patched the next host. An evacuation that was refused for lack of room ran in the same way.

**Found by.** A tester of the clients and connectors.

**Cause.** The fence of [B3](B03-late-request.md) knew only of requests that a leader had handled. The API gives some refusals by itself, so the late copy seemed to have been overtaken by nothing.

**Fix.** Each command carries a digest of its request. Before the API refuses a change with 404, 409 or 422, it gives that digest to the leader of every cell where the request could act. They then refuse any copy that may have been sent earlier. A 401 or 403 is not passed on, so that a stranger can't load the leaders.

**Test.** `refused_request_acts_late`, with `evacuate` and with `resume`. Each failed in the one run without the fix, and passed 5 runs of 5 with it. `ARefusalKeepsOutOnlyEarlierCopiesOfItsRequest` is the unit test.

**Cost.** A refusal takes one more question to the leaders. If one of them does not answer, the client gets 503, with the reason for the refusal. Commands between controllers have two new fields.

**Review.** A tester tried refusals, and the reuse of a refused key, with two cells, and it held.
