# Getting the controllers to 6,000 hosts

*2027-01-04*

The figures are in [scale.md](../docs/scale.md). The machine was shared throughout, so where two
versions are compared below they ran at the same time, side by side, on 1,500 hosts in three cells.

**The first run** finished 229 migrations a second, read in 2.9 s at p99, and never recovered from a
killed leader. Part of that was the benchmark's own. A hollow host took a repeated order for a new
migration and erased a running guest; all of a cell's hosts shook hands on one thread; and all our
processes shared one scheduling group, and so one small share of the machine.

**Handshakes.** Hosts went unreachable 19,772 times in one run, and a sixth of the profile was
cryptography. We read that as a loop: a thread busy with handshakes sends no heartbeats, its open
connections time out, and they all dial again. It was fixed together with the scheduling, so we can't
say which mattered more. Handshakes are now background work, which takes turns with other
work, newest first, since in a flood the oldest have been given up. At 24,000 hosts the fleet still
did not come up. We then accepted the whole backlog at once, set up TLS only when a socket's turn came,
and gave that work 20 ms a turn instead of one step. That did not bring it up either, on a busier machine,
so those three changes are reasoned and not shown to help.

**Where a cell's time goes.** The profile was led by string comparisons in `std::map` and by `malloc`.

| | controllers' cores: idle, busy | reads: p50, p99 ms |
| --- | --- | --- |
| maps and glibc | 0.74, 2.60 | 29, 123 |
| a hash index over the maps (commit 738cfb8, undone by df7e752) | 0.70, 2.55 | 28, 99 |
| that, and jemalloc preloaded | 0.64, 2.27 | 23, 97 |

We expected a quarter from the index and got a fiftieth, so it went. jemalloc's tenth did not seem worth
another dependency. Idle cost was wake-ups, which no function in the profile stood for: rounding periodic
timers to shared slots took it from 0.69 cores to 0.44.

**A failover that never ended** turned out to be a guest shown as `unknown` for a moment after its move,
when the source's word overtook the destination's report. In a busy fleet there was always one. Such a
guest is now `running`.

**Coming back after a cut.** In one run of the lab, the four hosts of a rack cut off for 40 s were in
service again 0.14 to 0.37 s after the heal, and those behind a 45 s switch reboot, which must also redo
ARP, after 0.10 to 0.85 s.

## The second round: 24,000 hosts
The targets were met only narrowly, and 24,000 hosts never connected. The machine was again shared, at
loads of 20 to 120, so only figures from one row of runs should be compared.

**A handshake cost ten times its arithmetic.** We suspected OpenSSL 3.0's decoding of certificates, and
that was 7% of the instructions. 85% was P-384, which this machine's `openssl.cnf` lists first and a
stock Debian does not. With that gone, decoding did matter, because it takes locks that all threads
share. From [handshakes.cc](experiments/handshakes.cc):

| | the server's CPU, ms | handshakes a second, both ends |
| --- | --- | --- |
| P-384 | 2.10 | 222 |
| X25519 | 0.57 | 691 |
| X25519, resumed | 0.52 | 1,359 |
| X25519, 8 threads | 1.58 | 1,680 |
| that, with a library context for each thread | 0.69 | 3,710 |

So Ferry names its own order of groups, and a controller has a context for each thread (f3f9545).
Resumption saves the server little, since the ticket holds the host's certificate and that is decoded
again; and after a failover the host calls a controller that it has no ticket from. We did not build
standing connections to every controller, which would spare a failover all handshakes but triple the idle cost.

**The collapse.** Every step of a handshake waited on the same pile, newest first, so in a flood one that was
half done was buried like any other. Those that we have answered now go first. In a cold start of 24,000
hosts, controllers let 46,866 calls time out untouched, and gave up on 17 that they had answered. All had
connected after 15 s.

An earlier run at that size took 58 s to fail over, and showed two more faults. Waiting calls could take half
of all descriptors even when known hosts held more than half; the controller then could not start the patch
command, and failed the job. And a fixed turn of 5 ms for handshakes is too rare on a saturated loop, so
a turn now lasts as long as the other work just did (3e4c5ce). With all three controllers on one core, 5,000
hosts connected in 35 and 38 s against 41 and 46 s before; but 3,000 took 12 and 15 s against 12 and 13,
and failed over in 8 and 10 s against 4 and 7. We kept it for the worse case, on thin evidence. It is no
cure for want of processor: at a load of 120, a failover of 24,000 had not ended after 60 s, and at 100 it took 12 s.

**Where a cell's time goes, again.** Reads took as much as reports and orders together, which we had not guessed:
a status looked up two hosts by name for each guest, and a job formatted a reason for every waiting guest
before it cut out a page. The first round's hash index had failed because a hash lookup misses the cache as
a tree does. Now a host holds its guests and migrations by address, and a guest its host (b105b37). The
simulator's traces of 2,000 seeds were the same, byte for byte, before and after. At 6,000 hosts the controllers
went from 10.4 cores to 6.0.

We did not skip unchanged reports. Verdicts rest on each report causing a fresh look at its guests, and
under load most reports do change. Nor did we change the allocator or the planner's pace:

| side by side | before | after |
| --- | --- | --- |
| jemalloc, 1,500 hosts: cores | 2.81 | 2.62 |
| and huge pages: cores, MiB | 2.81, 96 | 2.55, 185 |
| planning every 100 ms, not 385, in one cell of 2,000: moves a second; reads at p99, ms | 165; 128 | 182; 196 |

**Pages by names first.** Each cell used to send a whole page, of which the API kept a twelfth. Asking for
names first costs a second round, and gained less than we hoped. Medians in ms, side by side:

| | a job | 500 guests | 500 migrations |
| --- | --- | --- | --- |
| 12 cells of 350: one round, two | 30, 25 | 23, 21 | 24, 27 |
| 48 cells of 100: one round, two | 98, 44 | 42, 36 | 22, 29 |

It stayed at first, because it bounds the work of the API's one thread as cells are added. It was
[removed later](smaller-house.md), as it gains nothing at 12 cells.

**Why are 0.3's reads slower than 0.2's?** They took 35 to 38 ms at p99, against 30 to 33. We profiled both, on a machine too busy to time reads.
With 1,500 hosts in 3 cells the controllers used 1.78 and 1.79 cores against 1.72, while answering 9% and 18% more reads, and no function had grown by more than 0.4% of the samples.
With 2,400 hosts in 12 cells they used 2.86 against 3.05, with 16% fewer reads. The allocator takes about 15% in both versions, and turning off glibc's fast bins changed nothing.
So we found no one cause. We suspect the removal of that second round, since 12 full cells build twelve pages for each one that is read, but we have not shown it.

**All of it together,** one run each with the machine to ourselves. The earlier commit has its own light
hosts, which did not run the agent's code.

| | 3d6c364 | 1b0a7b9 (the worst of three, at 6,000) |
| --- | --- | --- |
| 6,000 hosts: controllers' cores, busy | 10.2 | 7.1 |
| reads at p99, ms | 59 | 27 |
| failover; an empty store, s | 4.0; 6.9 | 2.9; 3.4 |
| 24,000 hosts connect | not in 60 s | in 10 s |
| one cell of 2,000: moves a second; reads at p99, ms | 151; 432 | 181; 62 |
| its dry run, s | 0.32 | 0.52 |

The dry run of a large cell was slower, and we did not find out why.

## The third round: the store
At 24,000 hosts, reads took 271 ms at p99. A profile of the controllers at half that size was flat: a third was the kernel, and no function of ours reached 3%.
But etcd took 6 cores for about 1,200 writes a second, or 5 ms of processor each, and a read waits for its cell's pending write.

| at 12,000 hosts, on a busy machine | the store's cores |
| --- | --- |
| as it was | 6.0 |
| etcd on four threads, with less frequent garbage collection | 3.4 |
| one request for all the writes that a controller's cells have ready | 2.6 |

We kept the groups and the four threads. Each cell's transaction is nested in the group's with its own conditions, so fencing is unchanged.
At 24,000 hosts a write fell from 32 ms to 12, and the median read from 125 ms to 68 ([scale.md](../docs/scale.md)).

**We guessed that this would cure the tail too, and it did not.** Lists take two rounds to all 48 cells, and their p99 stayed at 170 to 340 ms, while a
read of one guest took 11 to 34 ms at the median. We think that the rest is waiting for a processor: the kernel shares the machine equally
among 48 processes of hollow hosts and three controllers. The next step is to measure with the hosts elsewhere. If lists are still
slow then, the second round need ask only the cells that have names on the page.

## The bottlenecks, in the order in which they appeared
1. Handshakes could silence the open connections on the same thread, and so cause more handshakes.
2. Every read of a job listed all 40,000 waiting guests. It now takes a `limit`.
3. A cell of 500 hosts planned every 20 ms, with reads waiting behind it. It now plans every 100 ms.
4. Every connection's heartbeat woke its thread separately. Shared wake-ups cut idle cost by a third.
5. 24,000 hosts never connected. This machine's OpenSSL prefers P-384, which made a handshake four times
   as costly; threads queued for OpenSSL's locks; and half-done handshakes were buried under new ones.
   They now connect in 10 s.
6. Calls that waited for a handshake used up the descriptors, and the patch command could not start.
7. A leader looked up every guest, host and migration by name, many times over. It now holds their addresses.
8. Each cell sent a whole page for every page that was read. They are now asked for names first.
9. A status counted every guest, and each report was judged in full. Counts are now kept up to date, and only what
   a report changes is judged.
10. Still there: every read asks every cell, and waits for that cell's pending write; each plan lays out the whole cell;
   and every host's silence is looked at every 100 ms. A controller that is short of processor recovers slowly: on a
   machine at a load of 120, a failover of 24,000 hosts had not ended after a minute.
