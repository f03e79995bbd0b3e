# B3: a request that its client had given up on arrived late, and undid a newer one

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** An uncordon was held in the network, or at a frozen controller, while its client repeated it elsewhere. The operator then cordoned the host and was told that it was safe to reboot. The first copy arrived, the host took a guest, and the reboot killed it.

**Cause.** Nothing told the leader when a request was sent.

**Fix.** A client can't send a request before its connection's handshake, or before the last response on it. Each command carries that time, turned into the leader's clock, and the leader refuses it with a 503 if it has since handled another request about the same host, guest or job, or if its term began later (`jobs/fence.cc`). This is all on the server, so it guards any client, and needs nothing of the store or of the date. It covers every request that changes something but an abort, which nothing can take back, and a verification. It can't see behind a proxy that ends TLS, so `ferry` and the dashboard also echo a controller's date, which can only make a request older. The dashboard sends no change that it can't date. For a request that is passed on to another controller the time is known to within one round trip, and at most 0.1 s, so a later request that is handled within that time of the first one's handshake is taken to be concurrent with it. Once a cell has accepted a job, the job's other parts are no longer fenced.

**Test.** `held_request_undoes_a_later_one` holds an uncordon, a cordon, a job, a change of labels, a creation, a resume and a change at each of three controllers, and an uncordon across an election. Before the fix all eight were obeyed. The two first scripts depend on the kernel's retransmissions, and did not bite on the code before the fix (0 of 5 runs between them), so they prove nothing by themselves. `Confirmed.ALate…` are the unit tests. `web/test/client.test.ts` shows that the dashboard dates each try; both its tests failed before it did.

**Cost.** A request on a kept-alive connection, or one that races another for the same subject, may get a 503 and must be sent again; `ferry` and the dashboard do so. A command for another controller's cell takes one more round trip, and so does each change by `ferry` or the dashboard. Behind a proxy that drops `/healthz` or its header, the dashboard can only look. A steady stream of requests about a job's hosts can keep that job out. Questions between controllers have new fields; a leader of 0.2 takes commands unfenced.

**Review.** The independent check delivered six late requests of `ferry`'s on their old connections, and all were refused. On new connections, as from a proxy, they were obeyed. The echoed date mends that, and `proxy_passes_on_a_late_request` shows it. A second reader went through retries, the clocks and elections, and found only that a job can be kept out. A tester read it again, and found nothing.
