# Ferry: the original design

*2027-01-04*

This is the design that Ferry was built from, kept for its reasons and its list of traps. Its promises and states still
hold; [the probes](first-probes.md) that it rests on are in the journal. [architecture.md](../docs/internals/architecture.md) and
[protocol.md](../docs/internals/protocol.md) describe what was built, and the last section here lists where they differ.

## The job and its number
**Main job:** empty hosts, wave after wave, so that they can be patched, while links and controllers fail.
**Target:** 6,000 hosts, 40,000 guests, 2,000 migrations in flight, 300 paused by one switch.
**Leading number:** seconds of stall for each evacuated guest, under faults (mean and p99).
**Guards, never traded for it:** no wrong, doubled, stranded or falsely lost guest; every resume within 10 s; the job
within 1.2 times what the links allow.

Why stall and not throughput: the fleet holds about 9 PiB, which needs under 500 Gbit/s over a weekend, and patch time sets
the pace. But 300 guests sharing an uplink stay split across two hosts some 40 times longer than 8 at a time, for the same
total time, and one reboot then freezes 300 instead of 8. 2,000 in flight is a ceiling to survive, not an aim.

## The promises
1. At most one host runs each guest. Once the destination has started, the source never resumes that guest.
2. A completed migration's memory equals the guest's last write for every page. No late or resent source copy ever
   overwrites a page that the destination has received or modified.
3. Only a channel with the current epoch can deliver pages. Traffic from older epochs is rejected and counted.
4. Accesses to missing pages may block while paused. After a cut heals, transfer resumes within 10 s.
5. If the source dies while holding unsent pages, the VM is reported as lost. It never runs on guessed memory.

## The parts
    ferry (CLI), browser ──HTTP──▶ ferry-controller × N ──gRPC──▶ etcd × 3
                                        │ one leader for each cell: plans, never carries pages
                   ferry-agent (source) ◀══ epoch-fenced TLS lanes ══ ferry-agent (destination)
                        │ Unix socket, passed descriptors                  │
                   ferry-guest (frozen)                               ferry-guest (running, faulting)

**The hosts hold the truth about guests and pages. The store holds intent.** No promise depends on a controller, on etcd
or on a clock. Two agents pause, fence, reconcile, resume and finish alone.

### ferry-guest: the model VM
One process with vCPU threads and a shared-memory image. Missing pages really fault, through userfaultfd, as with QEMU and
Firecracker; it never asks for a page in its own code. Each page holds its number, a version, a payload and a checksum, and belongs
to one vCPU. A vCPU's state is its step count, its generator and a running digest of every (page, version) that it has seen, so
a replay from the seed exposes a stale page even if it was later overwritten. It records when and where it ran, and its own waits.

The agent treats memory as opaque bytes. It may learn what a hypervisor would tell it (accessed and dirty bits, holes), never the
workload's parameters or seed. That boundary is one small interface, so that a real hypervisor can stand behind it later.

### ferry-agent: disposable
A migration's state (the guest's generation, role, phase, epoch, pages held) lives with the memory that it describes, in a shared
control block that the guest process keeps open but can't write. It outlives an agent crash and dies with the image, so an old or empty disk can't contradict it. A new agent
adopts the guests that it finds. Its data folder holds only outcomes not yet acknowledged; certificates are configuration, kept elsewhere. A host's
incarnation id, the highest term seen and its cordon live in a run folder that a power loss wipes and an agent's restart does not. The destination's agent has the last word on room.

### One migration
States, as the API shows them: `queued → preparing → handover → postcopy ⇄ (paused → reconciling) → completed`, or `aborted`
(the guest runs on the source) or `lost`.

- **Prepare.** Room is reserved, the empty guest is started and the lanes are up before anything stops. The source may abort at any
  time before its commit. In `postcopy` mode no page travels before handover.
- **Handover.** The source stops every vCPU, records its commit, and only then sends the state. The destination starts only on that
  message. After the commit, silence never lets the source resume. It may take the guest back only on a binding refusal: an atomic
  step from prepared to refused in the destination's live control block. "I have no record" is never a refusal. A prepared destination
  can't know whether the source has committed, so it keeps its block and redials until the two agree or the source is proven dead.
  A repeated or late start message is harmless.
- **Post-copy.** An urgent lane carries faults; bulk lanes carry the rest. Recommended: the destination pulls, by ranges under a
  window, so it can reorder toward what its guest needs and keep queues short. A fault on a page that is already in a bulk queue
  is asked for again on the urgent lane. Zero pages travel as ranges, and are never confused with missing ones.
- **Install** is the one gate: the epoch is current, the bytes are authenticated, the page is absent. A page counts as held only once
  installed. The fence waits for installs in progress, so nothing checked before it lands after it. An agent may die between any two
  steps: on the minor-fault path the order is bytes, then the held bit, then the mapping, and a fault on a held page only maps it.
- **Pause.** Heartbeats on every lane, a silence limit of a second or two. A busy machine or a full link must not look like a cut.
- **Fence.** Only the destination dials, each attempt with a higher epoch, recorded before use. A higher epoch displaces a channel
  that looks healthy. Every message is fenced, not only pages. A fenced socket is drained, and its frames counted, for up to 60 s
  (even after the migration ends; their number is bounded).
- **Redial** with fresh, short, jittered attempts, never with a growing back-off; likewise toward controllers and etcd.
- **Reconcile** in the resume's first round trip, at a cost that follows what was in flight and not the guest's size: what was installed
  since the last acknowledged point, a count and a digest of the held set, and the pages that vCPUs are blocked on. Those pages
  come back first. If the digests differ, a compressed full map follows, in chunks and paced. After a storm, bulk ramps up under the
  shared budget, and every migration makes some progress at once.
- **Finish.** The source frees its image only on the destination's word that it holds everything. That word can be repeated later;
  and if the guest has moved on, that later handover, which the controller relays, proves that this migration completed. End of stream is never success.
- **Lost** needs evidence: the source itself says that the image is gone, its host is back as a new incarnation, the power probe (an
  operator's command, such as one that asks the BMC) says off, or an operator declares it dead. Evidence names the incarnation that it is about. Only the destination knows whether pages are missing: if
  none are, the migration completed. Otherwise it stops the guest, and `lost` is final, with the missing pages listed. A destination proven dead
  after the commit, with no refusal, loses it too, for it may have started: the source never runs it, and keeps the image until an operator deletes it. Silence alone destroys nothing: after a configurable time the VM is reported
  `presumed_lost`, stays blocked, and resumes if the source returns. A host declared dead that comes back takes no new work, and destroys
  nothing, until an operator has looked.

### ferry-controller: cells on etcd
Hosts belong to racks, and racks to cells (one by default; about 500 hosts each at the target). Each cell has one leader, elected in etcd,
and leaders spread over the replicas. Guests move inside their cell. Any replica answers for the whole fleet, and fleet-wide ceilings are
split among the cells. etcd holds jobs, host settings, each guest's owner and generation, and outcomes; heartbeats and progress stay in memory.

Every write is a compare-and-swap guarded by the leader's term, and agents refuse older terms. Control is level-triggered: agents report what
they have, and the leader says what should be. A new leader adopts migrations from those reports, and never issues anything from the
store alone. After a store is restored or emptied it rebuilds from the hosts, and takes a term above any that they have seen.
A store member with an old or empty disk rejoins as a learner before it votes; if a majority is gone, an operator's command starts a new store.

The planner is a pure function. It respects room, anti-affinity, priority and ceilings (fleet, job, host in and out, rack uplink), prefers
patched hosts so that a guest moves once, starts only what the links can serve at full speed, starts nothing over a flapping link,
and does not let paused migrations hold the slots of healthy racks. A guest with missing pages is not moved again. A host is
**safe to reboot** only when it runs no guest and holds no page that anyone still needs. Its own agent gives that verdict and
latches it, refusing inbound guests until it is rebooted or put back in service.

## Traps, each a test
Those marked * bit QEMU, Cloud Hypervisor, Nova or KubeVirt, by their code or their trackers.

**Memory.** When the last userfaultfd closes, a blocked vCPU wakes and reads zeros: the guest keeps its own copy. A fault that a dead agent had
read never comes again without `UFFDIO_WAKE`. A batch copy stops part way at a present page. Touching a hole through a second mapping
makes a zero page; with huge pages, 511 of them, so presence in the file proves nothing there. The minor-fault path loses the kernel's own
refusal to overwrite. Two vCPUs fault on one page. A page count that is not a multiple of 64*. The destination runs out of memory.

**Handover.** The start's acknowledgement is lost*. Abort races commit. A start arrives after an abort, or after a newer migration of that guest.

**Channels.** Only one side notices*. One lane hangs. Lanes arrive out of order*. An old hello arrives after a new one. An old connection's
clean-up closes the new one*. A reused port reaches another migration. An idle guest sends nothing*. A cut during recovery*. Flapping faster
than a resume. A bandwidth cap is forgotten on resume*. A fault request is lost in the cut*. Early resumers starve later handshakes.
After a long cut, ARP retries only once a second.

**The end.** The last pages, or the last acknowledgement, are lost*. End of stream is taken for success*. The source dies with pages sent but
not installed (lost), or just after the last install (not lost).

**The fleet.** A frozen leader wakes and gives orders. A stale record starts a second copy*. A source is rebooted while it still holds pages*.
One host's queue takes every slot*. A drain can't be cancelled*. A silent rack is taken for dead hosts. Small guests fill the only hole that fits a large one.

## Prior art
In full, with sources: [prior-art.md](prior-art.md).

| system | after a post-copy cut | to learn from it |
| --- | --- | --- |
| QEMU, libvirt | pauses if it notices; an operator resumes it; no epoch or heartbeat; sends the whole bitmap (16 MiB at 512 GiB) before any fault is served | a separate fault channel (10 ms to 0.5 ms); blocked time for each vCPU; libvirt asks the data plane after its own restart |
| OpenStack Nova | the VM must be rebooted; post-copy is off by default | one migration a host by default |
| KubeVirt | destroys the VM | drains, priorities, policies, dry runs |
| Cloud Hypervisor, CRIU | no reconnection | the destination pulls; read-ahead grows from 64 KiB to 4 MiB |
| Google (VEE 2018) | not published | over a million migrations a month; blackout 50 ms median, 300 ms p99 |
| Ceph's msgr2 | | reconnect with a cookie, a connection number and the last sequence received |
| Kubernetes | | full heartbeats in etcd failed near 2,000 nodes |

## Where the first release left this design
| the design | what was built | why |
| --- | --- | --- |
| a resume lists what was installed since the last acknowledgement | it lists the fetches that went unanswered | [smaller, and needs no acknowledgements](reconciliation.md) |
| `UFFDIO_COPY` where there are no huge pages | minor faults everywhere | [one gate to prove](data-path.md) |
| the destination keeps queues short with its window | the source paces, and advises the window | [bursts queued ahead of faults](pacing.md) |
| `lost` is final | it is retracted if a host was wrongly called dead, and the guest can still run | [no data is destroyed to keep a word](what-lost-means.md) |
| a new leader rebuilds from the hosts alone | it does, but only a hosts file can tell it that it has heard them all | [every memory can be lost at once](what-lost-means.md) |
| Asio for I/O | bare epoll on the page path | it must poll, and write from the image |
