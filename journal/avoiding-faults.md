# Fewer faults, and shorter ones

*2027-01-04*

**The problem.** Outside outages, stall is faults times their wait. A zipf guest of 1 GiB took 2,293
faults in its 2.3 s on a 4 Gbit/s link. Medians of three runs, from
[the prototype](experiments/page-path/README.md).

| | faults | stall, s |
| --- | --- | --- |
| address order | 2,293 | 0.356 |
| busy pages first, after 2 s of watching | 902 | 0.141 |
| the same, after 8 s | 760 | 0.115 |
| 2 s, and the destination polls | 880 | 0.142 |
| 2 s, and both sides poll for 0.5 ms after a fault | 886 | 0.150 |
| 2 s, and both sides poll for 3 ms (chosen) | 922 | 0.113 |

**Busy pages.** The agent samples the accessed bits twice a second into three-bit counters, and sends
the ranges, busiest first, before it stops the guest. Scattered pages cost more to send, so the list is
dropped unless the guest's past predicts its accesses 1.5 times better than chance; a uniform guest's
doesn't. This kernel has neither idle-page tracking nor soft-dirty bits, so the model sets the bits
itself, as a hypervisor's MMU would.

**Read-ahead.** A fault just past an earlier one quadruples that scan's reach. A guest with two
scanning vCPUs takes 18 faults for 1 GiB, and stalls for 5 ms.

**Polling** helps only if both sides do it, and for longer than the gap between faults. For a guest with
10,000 accesses a second on each vCPU it cut the median fault from 263 to 135 µs, and stall by a third.
It costs a core on each host for as long as the guest is split, which is why the target for CPU is
missed by more than it would be. We took that trade, as stall is the leading number. It is off unless
faults are frequent, the round trip is under 0.7 ms and no thread is waiting for a core. Without the
second condition, 200 agents on one machine polled it to a standstill.

**No gain.** We guessed that the urgent thread was waiting for a core behind the bulk threads. A 100 µs
scheduler slice, `SCHED_BATCH` for bulk, and pinning either to cores of their own all stayed within the
spread (stall 0.385 to 0.421 s sleeping, 0.284 to 0.303 s polling). The time is in waking an idle virtual
CPU: about 65 µs of each fault passes outside the agents.

**What is left** can't be predicted: a zipf guest's tail, and a uniform guest's everything. Only
[hybrid mode](hybrid-mode.md) avoids those faults.

## Where a fault's time goes
The main job's faults took twice as long as a lone guest's, and we blamed queues. But at half the rate the median
was still 230 µs. So we stamped each step of some 32,000 faults in the main job, without its outages; one run each, on 32 quiet cores.

| median / mean, µs | never polling | polling if a quarter of the cores are free | always polling |
| --- | --- | --- | --- |
| the agent notices | 58 / 123 | 11 / 62 | 8 / 40 |
| the fetch reaches the source | 172 / 217 | 86 / 117 | 65 / 82 |
| the page comes back | 162 / 246 | 91 / 166 | 54 / 122 |
| the vCPU runs again | 67 / 110 | 58 / 78 | 55 / 73 |
| the agents' own work | 29 / 56 | 24 / 37 | 21 / 29 |
| stall for each guest, s | 0.398 | 0.267 | 0.205 |

The first column also had a shorter slice and `SCHED_BATCH`, and a noisier host. Of each crossing, 33 to 41 µs is the
`send` itself, which carries the packet through the lab's switch.

- **The rule for polling was too shy.** Pollers count as runnable, so they talked each other out of it. They yield
  at every turn, so now they stop only when threads outnumber cores.
- **An acknowledgement went ahead of the work.** Each read first sent one, which is a whole crossing. On the urgent
  lane it now follows the work, or rides on the answer: a busy guest's stall fell from 0.164 to 0.147 s.
- **No gain:** polling without yielding (0.256 s), and that with the scheduler's hints (0.227 s).

What remains is two crossings and a vCPU's wake-up, times faults that can't be predicted.
