# B49: with both agents running 8% of the time, out of phase, a resume took over 10 s

**Partly fixed.** After a cut, a resume is at its floor: both agents must get the CPU every 3.3 s. To leave a hung stream in time, they need it [about every 2 s](transport-late-host-keeps-a-hung-stream.md). The last section is today's, and the rest is as 0.4 left it.

**Found by.** A check from outside, of version 0.2.

**How it showed.** It was seen once, at 18.5 s, and had no script. The new one stops and continues the two agents in turn. With a period of 3 s, a resume took 10.5 s. We did not reproduce the 18.5 s, whose period is unknown.

**Cause.** An established lane doesn't count its own agent's stop as silence, but a handshake did. The destination woke after its time limit, and gave up a connection whose answer lay unread in its socket.

**Fix.** A handshake whose time is up gets 50 ms more, from the moment at which the destination notices (`destination_channel.cc`).

Each message still waits for its reader to run. So a resume takes up to three periods with a blocked vCPU, and six without. Agents that run less often than every 3.3 s, or 1.6 s, can't keep promise 4.

**What was tried for the rest.** Every resume with no blocked vCPU dialled its bulk lanes beside the urgent one, as one on a long path does. That saved one period, in hybrid mode:

| period, s | resume as it is, s (2 runs) | with early bulk lanes, s (4 runs) |
| --- | --- | --- |
| 2 | 11.0 | 9.0 |
| 3 | 16.5 | 13.5 |

It was not kept. The open case still fails, and it puts the bulk lanes' handshakes before the first page, which [thin links](../thin-links.md) and [overworked hosts](transport-overwork.md) were cured by not doing.
To fit a period of 3 s, the hello itself would have to ask for a pre-copy's first page, before the two sides have reconciled. That changes the protocol, and would still fail at 3.3 s, since any resume needs answers from the other agent.

Since [B46's second fix](B46-thin-link.md) a pre-copy's first page needs no bulk lane, so it takes up to four periods. With periods of 2, 2.5 and 3 s it resumed after 7.0, 8.7 and 10.5 s, in one run each. Its bulk lanes are dialled only then.

**Test.** `starved_agents_resume_late` took 10.5 s in post-copy before the fix, and takes 7.5 s. Its hybrid case has a period of 1 s, takes 5.5 s, and passed before too. Each passed at least 3 runs of 3 on the final code.
The hybrid case with `PERIOD_S=3` is expected to fail. It resumes after 10.5 s, where it took 16.5.

**Cost.** A hung handshake is given up 50 ms later.

**Review.** A second reader read the change and found nothing.

## After 0.4
**Fix.** A pre-copy's hello asks for its next page, in a new field. The source serves it only where it would have sent `Proceed` with its welcome, and says so there. Otherwise the destination drops that fetch, so a source of 0.4 needs no change.
A split guest that has waited for no page for a second asks for one in its hello too, if its handshake was slow or a host is overworked.

| period of 3 s | before, s | after, s |
| --- | --- | --- |
| a pre-copy | 10.5 | 7.5 |
| an idle split guest | 13.5 | 7.5 |

**The floor.** A source gives a page only to a host that has proved its key on this connection. That takes four flights: the destination's greeting, the source's challenge, the destination's proof with its hello, and the page.
The destination may wait a period to see the heal, and each flight waits half a period for its reader. Three periods fit in 10 s only if each is under 3.3 s. Fewer flights would need early data, which can be replayed, and a hello fences the source's channel.

**What is left.** A hung stream must first be noticed, and its probe proved. These are single runs:

| period, s | before, s | after, s |
| --- | --- | --- |
| 1 | 7.2 | 4.2 |
| 1.5 | over 25 | 13.8 |
| 2 | over 25 | 20.5 |
| 3 | over 25 | over 25 |

By the code, each stop of the agent renews its lanes' patience, so the channel is never given up for silence. And a probe counts that stop against its 1.5 s, as a dial once did. The first has since been fixed, and the second has not been tried.

By the code too, these rarer resumes still take one to three periods more: a pre-copy whose agent has restarted or whose other end is of 0.4, and an idle guest whose dirty sync has not begun.

**Test.** `PERIOD_S=3 starved_agents_resume_late` must now pass, as must its new form `idle`. Its form `hang` is expected to fail. `precopy_resumes_beside_0_4` has either end of 0.4. The unit tests are `AResumesFirstPageNeedsNoFetchButTheHello` and `APrecopyGoesOnIfItsSourceIgnoresTheHellosFetch`.

**Cost.** `Hello` and `Welcome` have a new field each. A pre-copy that resumes so keeps its first list of busy pages, as one with no outage does.

**The floor was refuted** by an independent check, by a model. It is this protocol's, and holds only for the worst phase. With a key from the move's ticket, the first flight could name the page and the second carry it, which would allow a period of 5 s.
