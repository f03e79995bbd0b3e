# Probes beside the channel

*2027-01-04*

## The problem
Four faults looked separate, and the first version sat all of them out.

| fault | how we knew | what it cost |
| --- | --- | --- |
| a stream hangs, while new ones work | the main job has up to six | 1.5 s each, the silence limit |
| a switch reboots | the main job | 25 s for each guest that is split behind it |
| large packets vanish | a check from outside | guests frozen for good, with every handshake succeeding |
| the source's address changes | a check from outside | no resume at all |

The first three have one shape: another connection would work, and the channel can't tell. So there is one
mechanism, which [paths.md](../docs/internals/paths.md) describes. The fourth needed only a message from the leader.

## The options
Only the chosen design was built. The others were weighed on paper, or were earlier forms of it.

| option | why not |
| --- | --- |
| a shorter silence limit | it fences first and asks later, so every hiccup on a busy host becomes a pause and a crowd's redials feed on themselves |
| take the TLS handshake as the proof | it is answered by the handshake thread, so it would beat a lane whenever the source's fault thread lacked a core; and it fits in small packets, which is how the black hole went unseen |
| Multipath TCP | it needs the kernel's path manager set up on every host, and would put bulk on the thin network with no cap for the rack |
| `tcp_mtu_probing` | it is a sysctl for the whole host, acts only after several timeouts, and tells the operator nothing |
| keep a standby connection on the fallback network | it would save one handshake, about 3 ms of 115, for 2,000 idle connections on a network that has other uses |
| a fixed share of the rack's cap for each host | 40 hosts would leave the one move that needs it a fortieth. The leader divides the cap among the moves that are there, and each has 1 Mbit/s until told |
| **a ping, then a probe that must beat the channel** | chosen: a wrong guess costs a handshake, and fences nothing |

## What was measured
These runs were on a 32-core machine that others were loading to between 40 and 120 runnable threads, so they
are pessimistic. [The measurements of 0.2](measurements-of-0.2.md) have the kept results.

| scenario | figure | before | now | runs |
| --- | --- | --- | --- | --- |
| one-hang | longest block | 1.5 s, the silence limit | 0.038, 0.039 and 0.070 s | 3 |
| one-hang, an earlier form, at a load of 85 | `resume_s` | | 0.17 s | 1 |
| switch-reboot-fallback | longest block | the whole reboot | 0.11 s | 1 |
| the same, an earlier form | `resume_s` | | 0.17 s | 1 |
| storm-300-fallback | `resume_s`, median and worst | the whole reboot | 0.31 and 2.5 s | 1 |
| 5% loss, one 128 MiB guest, with the new pacer too | stall; longest block | 7.5 s | 0.53 to 0.86 s; 0.045 s | 3 |
| main-job, seed 101 | `stall_s`, mean and p99 | 1.02 s, the median of five seeds when quiet | 0.87 and 20 s | 1 |
| main-job-fallback, seed 101 | the same | | 0.41 and 5.1 s | 1 |

On a quiet machine at `1b2686c`, a hang blocked the guest for 0.03 s against 1.5 s. A reboot with a fallback network blocked one guest for 0.11 s, and the
slowest of 300 for 0.66 s. The main job's mean stall over four seeds was 0.75 s against 0.93 s, and over two seeds 0.31 s with a fallback network.

In the busy storm, the slowest moves had found their path overloaded, and so waited 2 s before they tried the fallback network. That wait is now 1 s.
With a fallback network, the main job's longest block is the agent's crash of 3 s, which no path can go round.

## What the main job's stall is made of
Outages aimed at a split guest account for [about 0.667 s](measurements-of-0.2.md#what-outages-cost) of the mean, and probes can't lower that.
What they removed is the hangs, about 0.15 s. Each further guest that the switch's reboot catches adds 0.46 s, so a seed's figure
mostly says how many that was.

Allowing only one split guest behind each switch would hold the figure near 0.667 s. We did not do it. It helps only because the
scenario waits for a split guest and then strikes. When outages come at random, a guest's expected stall depends on how long it is split
and on how many switches it then needs, and not on who else is split at the time. A real rack would be emptied several times more slowly for nothing.
The remedies that are real are the fallback network and the hybrid mode.

## Wrong guesses
- **That any frame answers a ping.** With large packets lost only toward the source, its heartbeats kept arriving, so no probe was
  ever sent and the move redialled for ever. Only an answer counts now.
- **That doubling the patience would be enough on a slow link.** 20 moves on a link that fell to 10 Mbit/s sent 103 probes in 10 s, and one
  blamed the packets' size, since small packets do get through a full queue more often. A limit of two lost probes gave 69. It took the
  [pacer's](../docs/internals/congestion.md) own knowledge of overload to get under the test's 60.
- **That 100 ms without an answer means a dead switch.** With 300 moves starting at once on an overloaded machine, a few took a slow first dial for one, and one was
  aborted for it. A move whose handover is not near now waits 2 s, and none leaves a network that is still delivering bulk. The same run then had no false switch.
- **That every resume should start gently.** The pacer rations a crowd that resumes, and calls its path overloaded for 5 s. With six moves on one host,
  a second hang 2.5 s after the first then cost 3.0 s, twice the old silence limit. A channel that only changed its port no longer counts as such a resume.
- **That only live migrations need the source's new address.** The simulator stranded destinations whose migration the leader had
  already ended (5 seeds of 1,870), and then an orphan (1 of 20,000). Routes now follow from the hosts' reports alone.
- **That going back could reuse the usual fence.** Its end of stream would race the new hello, and the source would count a pause. On a planned
  switch the destination leaves the old lanes for the source to close.
