# The measurements of 0.2, and its targets

*2027-01-05*

This was the page of performance when 0.2 was released. It is kept for its targets, the causes of its misses, and its failed runs. Its tables mix several commits, and
"Ferry" means pure post-copy, which was then the default. [performance.md](../docs/performance.md) has today's figures.
Runs that have since been replaced are in `bench.csv` as it was at `cd5ff09`.

The systems of a case take turns on one machine, and each round has its own seed. Every run adds a
line to [reports/bench.csv](../docs/reports/bench.csv), from which the tables and plots here are made. Ferry
runs with TLS and its default settings, and every run is judged on all five promises and replayed.
The [first working version](first-working-version.md) (`9ddc473`) and the previous version (`d9a3d6e`) run in
today's lab, so all have one yardstick; `--first` and `--previous` name other commits. The figures are defined in [scenario-format.md](../docs/reference/scenario-format.md).

Each machine was a VM with 32 AMD EPYC cores and 128 GiB, running nothing else. All hosts
and switches share it, and links add no delay except in the busy networks; [scale.md](../docs/scale.md) has runs on many machines. Some
long cases ran side by side, and their tables say so. A new VM pays seconds for the
first use of each GiB, so use `--touch-memory` there. Each table shows the last commit measured.
The last column of each table of targets gives the number of runs and their commit. The last code measured is `a438058`. It differs from `96d69d5` and `4b4527e` only
in fixes for rare faults. **Rows at any other commit have not been measured again,** and those at `bca51cd` are from before this version's
transport was written. For an older version, that commit is the lab's and not the programs'.

## The targets
A promise about a maximum is judged by the worst run. The main job's stall comes from a few guests
caught by outages, so its seeds are averaged; "clearly below the first version" is taken to mean
below that version's best seed. Where QEMU is the yardstick, it is its best configuration for that figure.

| scenario | figure, over the runs | reached | worst run | limit | verdict | runs |
| --- | --- | --- | --- | --- | --- | --- |
| main-job | `stall_s.mean`, mean | 0.796 | 1.36 | 0.8 | met | 10 at 4b4527e |
| main-job | `stall_s.mean`, mean | 0.796 | 1.36 | 1.26 (first version, best run) | met | 10 at 4b4527e |
| main-job | `calm_stall_s.mean`, mean | 0.199 | 0.213 | 0.15 | **missed** | 10 at 4b4527e |
| main-job | `calm_stall_s.mean`, mean | 0.199 | 0.213 | 0.543 (first version, best run) | met | 10 at 4b4527e |
| main-job | `job_s`, worst | 86.4 | 86.4 | 120 | met | 10 at 4b4527e |
| main-job | `job_s`, mean | 77.1 | 86.4 | 81.2 (first version) | met | 10 at 4b4527e |
| main-job | `job_s`, mean | 77.1 | 86.4 | 81.3 (previous version) | met | 10 at 4b4527e |
| main-job | `moves_per_guest`, worst | 1.15 | 1.15 | 1.35 | met | 10 at 4b4527e |
| main-job | `false_pauses`, worst | 0 | 0 | 0 | met | 10 at 4b4527e |
| main-job | `blackout_ms.p99`, median | 4.17 | 5.54 | 10 | met | 10 at 4b4527e |
| main-job-fallback | `stall_s.mean`, mean | 0.671 | 1.28 | 0.4 | **missed** | 7 at 96d69d5 |
| main-job-fallback | `stall_s.p99`, mean | 5.44 | 10.3 | 4 | **missed** | 7 at 96d69d5 |
| one-hang | `longest_block_s`, worst | 0.0299 | 0.0299 | 0.1 | met | 1 at a438058 |
| one-hang | `resume_s.max`, worst | 0.039 | 0.039 | 0.1 | met | 1 at a438058 |
| switch-reboot-fallback | `longest_block_s`, worst | 0.11 | 0.11 | 0.25 | met | 1 at 1b2686c |
| storm-300-fallback | `longest_block_s`, worst | 0.66 | 0.66 | 2 | met | 1 at 1b2686c |
| busy-network | `cross_traffic_share`, median | 1.09 | 1.09 | at least 0.7 | met | 1 at a438058 |
| busy-network | `cross_flow_mbit`, median | 890 | 890 | at least 667 | met | 1 at a438058 |
| busy-short-bursts | `cross_traffic_share`, median | 0.536 | 0.536 | at least 0.7 | **missed** | 1 at a438058 |
| busy-short-bursts | `cross_flow_mbit`, median | 1,229 | 1,229 | at least 667 | met | 1 at a438058 |
| busy-long-bursts | `cross_traffic_share`, median | 0.686 | 0.686 | at least 0.7 | **missed** | 1 at a438058 |
| busy-long-bursts | `cross_flow_mbit`, median | 1,101 | 1,101 | at least 667 | met | 1 at a438058 |
| lossy-link | `stall_s.mean`, median | 0.834 | 0.834 | 1 | met | 1 at a438058 |
| busy-network-priority | `fault_wait_us.p99`, median | 932 | 932 | 1,500 | met | 1 at a438058 |
| one-guest-10g | `split_s.mean`, median | 0.924 | 0.927 | 1.04 (1.15 × iperf3) | met | 3 at a438058 |
| one-guest-10g | `fault_wait_us.p99`, median | 352 | 626 | 720 (0.25 × QEMU, TLS) | met | 3 at a438058 |
| one-guest-10g | `fault_wait_us.p50`, median | 108 | 137 | 204 (1.5 × bare fault, sleeping) | met | 3 at a438058 |
| one-guest-10g | `fault_wait_us.p50`, median | 108 | 137 | 88.3 (1.5 × bare fault, polling) | **missed** | 3 at a438058 |
| one-guest-10g | `blackout_ms.p50`, median | 0.295 | 0.321 | 2 | met | 3 at a438058 |
| one-guest-uncapped | `split_s.mean`, median | 0.242 | 0.242 | 0.174 (0.25 × QEMU, no TLS, one channel, best run) | **missed** | 3 at a438058 |
| one-guest-uncapped | `agent_cpu_s_per_gib`, median | 4.75 | 4.75 | 1 (QEMU, no TLS, one channel) | **missed** | 3 at a438058 |
| one-guest-uncapped | `blackout_ms.p50`, median | 0.335 | 0.37 | 2 | met | 3 at a438058 |
| one-guest-8gib | `blackout_ms.p50`, median | 0.285 | 0.317 | 0.295 (one-guest-10g) | met | 3 at bca51cd |
| linux-one-guest | `client_wait_ms.p50`, median | 217 | 217 | 199 (0.333 × QEMU's post-copy) | **missed** | 1 at b550509 |
| linux-one-guest | `blackout_ms.p50`, median | 20.5 | 20.5 | 8 | **missed** | 1 at b550509 |
| long-cut | `resume_s.max`, worst | 0.231 | 0.231 | 0.5 | met | 3 at bca51cd |
| storm-300 | `resume_s.max`, worst | 0.51 | 0.51 | 2 | met | 1 at a438058 |
| storm-300 | `unblock_s.max`, worst | 0.51 | 0.51 | 2 | met | 1 at a438058 |
| storm-300 | `reconcile_bytes.max`, worst | 222 | 222 | 4,096 | met | 1 at a438058 |
| storm-giants | `resume_s.max`, worst | 0.359 | 0.359 | 2 | met | 3 at bca51cd |
| storm-giants | `unblock_s.max`, worst | 0.359 | 0.359 | 2 | met | 3 at bca51cd |
| storm-giants | `reconcile_bytes.max`, worst | 167 | 167 | 4,096 | met | 3 at bca51cd |
| storm-300 | `resume_s.max`, worst | 0.51 | 0.51 | 0.5 | **missed** | 1 at a438058 |
| storm-300 | `fault_wait_us.p50`, median | 1,566 | 1,566 | 2,000 | met | 1 at a438058 |
| storm-thin-uplink | `resume_s.max`, worst | 1.07 | 1.07 | 3 | met | 1 at a438058 |
| storm-thin-uplink | `unblock_s.max`, worst | 1.07 | 1.07 | 3 | met | 1 at a438058 |
| main-job | `agent_cpu_s_per_gib`, mean | 7.6 | 7.72 | 3 | **missed** | 10 at 4b4527e |
| main-job | `calm_stall_s.mean`, mean | 0.199 | 0.213 | 0.19 (previous version) | **missed** | 10 at 4b4527e |
| main-job | `huge_mapped_percent.mean`, worst | 100 | 100 | at least 95 | met | 10 at 4b4527e |
| one-guest-500m | `agent_cpu_s_per_gib`, median | 7.42 | 7.42 | 5 | **missed** | 1 at a438058 |
| storm-300 | `agent_cpu_s_per_gib`, median | 34.2 | 34.2 | 10 | **missed** | 1 at a438058 |
| storm-300 | `agent_mib_per_migration`, median | 0.477 | 0.477 | 2 | met | 1 at a438058 |
| main-job | `agent_mib_per_migration`, median | 4.93 | 5.38 | 2 | **missed** | 10 at 4b4527e |
| big-guest | `time_over_bound`, median | 1.18 | 1.18 | 1.4 | met | 1 at d8a21c4 |
| big-guest | `huge_mapped_percent.mean`, worst | 100 | 100 | at least 95 | met | 1 at d8a21c4 |
| uneven-drain | `time_over_bound`, median | 1.14 | 1.14 | 1.15 | met | 1 at a438058 |
| drain-rack | `time_over_bound`, median | 1.16 | 1.17 | 1.1 | **missed** | 3 at bca51cd |
| drain-rack | `fault_wait_us.p99`, median | 862 | 899 | 2,000 | met | 3 at bca51cd |

Over the main job's ten seeds, Ferry's stall was 0.59 to 1.36 s, and the previous version's 0.61 to 1.53 s. Ferry was lower on six seeds and higher
on four. **The target of 0.8 s is met by 0.004 s, which is far less than the noise** (the mean's standard error is 0.07 s), because which guests an outage
catches matters more than anything else. The hangs did become cheaper: the slowest resume fell from 1.5 s to 0.11 s or less, or 0.46 s in one run.
The first version ran only the first three seeds, and on another VM, so it did not take turns with the other two.

**The VMs' hosts had other tenants,** and every run is kept all the same. At `4b4527e` a VM's cores waited for their host for under 10 core-seconds in each run but the
previous version's first (21). At `96d69d5` the host became overloaded. The first three seeds of main-job-fallback waited 2, 41 and 71 core-seconds and stalled 0.31, 0.40 and
0.37 s, and the next four waited 576 to 1,149 and stalled 0.63 to 1.28 s. The last three seeds were not run. The hybrid main job's seeds waited 3, 2,595 and 756. The second of them was
stopped at a limit of 220 s and left no records, so it counts as failed. The runs at `a438058` were on a third VM, whose waits are not known, and without `--touch-memory`.

These targets have no row above:

| target | result |
| --- | --- |
| on real machines, 90% of plain TCP's rate | **missed**: [60 and 67%](congestion.md#real-machines) in two runs at `5658e13`; [scale.md](../docs/scale.md) has runs on more machines |
| a switch reboot of 150 s, with a fallback network: no block over 0.25 s | 0.14 s, in one run at `4a04303` on a busy machine |

### The misses
| what | the bottleneck | the next idea |
| --- | --- | --- |
| main job, stall outside faults | Faults that [can't be predicted](avoiding-faults.md), at a median of about 220 µs. About a third of that is two sends through the lab's switch and a quarter is waking the vCPU. The stall is 5% above the previous version's. | Time the steps after a page arrives: installing it, mapping it and waking the vCPU. Hybrid mode avoids these faults. |
| main job with a fallback network | The overloaded host, above. The three seeds before that give a mean of 0.36 s and a p99 of 3.99 s. In three of the seven runs one resume took 1.5 s, which is the silence limit, and the cause is not known. | Run ten seeds on a quiet host, and trace that resume. |
| the agents' CPU | In the main job, [polling for faults](cpu.md): without it CPU halves, but stall outside faults rises by a third, and stall comes first. On slow links the cost is in wake-ups for small fetches and for faults. In storm-300 it is in paced packets of two segments, too. | None that keeps the stall. `--poll-gap-us 0` makes the trade. |
| the share beside short and long bursts | The pacer [takes a burst's queue for its own](congestion.md#four-more-ways-to-starve), and yields. Shares vary widely from run to run. | One delay-based window for the whole host. |
| storm-300, slowest resume | It misses by 10 ms in one run, and took 0.45 s at `1b2686c`. The cause was not isolated. | Trace the slowest of the 300 handshakes. |
| a real VM's client and blackout | QEMU takes about 5 ms to save and load its devices, and then TCG translates the guest's code again. In post-copy the first request makes about 350 faults, one after another ([the journal](blackout.md)). | Send the firmware's state ahead of the stop, and measure under KVM. |
| big-guest in hybrid mode | The link is idle while the guest's memory is first write-protected, and during each scan of its dirty pages. The rows are older than the parallel scan, with which [one run](hybrid-passes.md#why-later-passes-were-slow) gave 1.56 and 0.28 s. | Copy one part of the memory while another is protected or scanned. |
| the agent's memory for each migration | Probably [the buffers that each thread keeps](cpu.md#memory), which a lone migration doesn't share with any other. | One pool for all threads. |
| median fault against a polling bare fault | The bare fault has an idle link and no TLS, and spins on both hosts. Both bare faults were measured on another day. | As for the main job's stall outside faults. |
| uncapped split and CPU | [The kernel, the cipher and copies](data-path.md); TCP and the lab's switch alone cost 0.5 to 0.9 s of CPU a GiB. | Fewer copies. |
| blackout for 8 GiB | Its rows and their limits are from different commits, so neither verdict means much. In hybrid mode the last scan for dirty pages is in the blackout, and grows with the guest. | Take that scan out of the blackout. |
| draining a rack | Probably the old pacer, which kept under the link's rate to keep queues short. The first version has none, and took 1.08 times the bound, with three times the stall outside faults. | Measure it with the new pacer. |

## The main job
| median (worst) | first version | previous version | Ferry | Ferry, hybrid |
| --- | --- | --- | --- | --- |
| `stall_s.mean` | 1.34 (1.41) | 1 (1.53) | 0.704 (1.36) | 0.00964 (0.0138) |
| `stall_s.p99` | 25.6 (27.3) | 25.6 (29.6) | 13.6 (27.1) | 0.0574 (0.0842) |
| `outage_s.mean` | 0.667 (0.667) | 0.704 (1.17) | 0.704 (1.17) | 0 (0) |
| `calm_stall_s.mean` | 0.603 (0.604) | 0.19 (0.202) | 0.198 (0.213) | 0.00964 (0.0138) |
| `split_s.mean` | 2.88 (2.92) | 3.06 (3.52) | 2.91 (3.37) | 0.0141 (0.0185) |
| `job_s` | 79.6 (92.4) | 83.8 (89.3) | 76.4 (86.4) | 98.2 (108) |
| `wire_gib` | 59.2 (59.2) | 59 (59) | 59 (59) | 60.2 (60.6) |
| `moves_per_guest` | 1.15 (1.15) | 1.15 (1.15) | 1.15 (1.15) | 1.15 (1.15) |
| `blackout_ms.p99` | 3.58 (3.62) | 3.76 (4.97) | 4.17 (5.54) | 8.55 (12.5) |
| `fault_wait_us.p50` | 428 (452) | 203 (215) | 218 (229) | 108 (135) |
| `resume_s.max` | 1.49 (1.51) | 1.52 (1.52) | 0.0802 (0.459) | 1.17 (2.12) |
| `agent_cpu_s_per_gib` | 4.68 (5) | 7.75 (7.86) | 7.6 (7.72) | 4.61 (5.25) |
| `agent_mib_per_migration` | 1.66 (1.78) | 4.68 (4.97) | 4.93 (5.38) | 8.43 (9.55) |
| runs that held | 3 of 3 | 10 of 10 | 10 of 10 | 2 of 3 |
| alone on the machine | yes | yes | yes | yes |
| measured at | a438058 | 4b4527e | 4b4527e | 96d69d5 |

### What outages cost
A busy guest reaches a missing page within milliseconds, so it stands still for nearly as long as it is
split and its hosts can't reach each other. The scenario aims four such outages at a migration in
post-copy, and waits until there is one: a flap (cuts of 2 s), a switch reboot (25 s), a
cut (6 s) and an agent's crash (3 s). If each stops just one guest, that is 36 s among 54 guests, or
0.667 s each. This is an estimate and no lower bound: a run does better if a vCPU needs no missing page, or a move ends as the outage begins.
Each further guest behind the rebooting switch adds 0.46 s.

So each run also gives `outage_s.mean`: the time for which its guests really were split across an outage. The rest
is page faults, noticing hangs and resuming, less the time for which a split guest ran on without a missing page, so it can be negative.

| mean over the seeds | `stall_s.mean` | split across an outage | the rest |
| --- | --- | --- | --- |
| first version | 1.33 | 0.667 | 0.667 |
| previous version | 1.01 | 0.828 | 0.185 |
| Ferry | 0.796 | 0.839 | -0.043 |
| Ferry, hybrid | 0.00964 | 0 | 0.00964 |

### Hybrid or post-copy
**Choose hybrid** for planned work, such as patching. At `96d69d5` the main job stalled for 0.006 s a guest on a quiet host, and for 0.014 s on an overloaded one.
The quiet run sent 1% more bytes than post-copy did with that seed and took 19% longer, and its median blackout was twice as long.
Part of the gain is luck of the aim: the outages fell on pre-copy phases,
which is where a guest spends nearly all of its move. One that falls in the 10 to 50 ms of a split stalls it as ever.

**Choose post-copy** when a guest must stop loading its source at once, when it rewrites its memory
faster than the link (the job then takes longer and sends up to 20% more, and most of the split
remains), or when the hypervisor's dirty tracking is costly. The model takes its dirty pages from the
kernel, and `lost_work_s` is what that costs it.

| scenario | figure, over the runs | reached | worst run | limit | verdict | runs |
| --- | --- | --- | --- | --- | --- | --- |
| big-guest | `time_over_bound`, median | 1.86 | 2.11 | 1.4 | **missed** | 2 at d8a21c4 |
| big-guest | `stall_s.mean`, median | 0.435 | 0.494 | 0.1 | **missed** | 2 at d8a21c4 |
| big-guest | `wire_gib`, median | 40.5 | 41 | 41.6 | met | 2 at d8a21c4 |
| main-job | `stall_s.mean`, mean | 0.00964 | 0.0138 |  | **a run failed** | 3 at 96d69d5 |
| main-job | `stall_s.mean`, mean | 0.00964 | 0.0138 | 0.398 (0.5 × Ferry) | **a run failed** | 3 at 96d69d5 |
| main-job | `calm_stall_s.mean`, mean | 0.00964 | 0.0138 | 0.0399 (0.2 × Ferry) | **a run failed** | 3 at 96d69d5 |
| main-job | `split_s.mean`, mean | 0.0141 | 0.0185 | 0.606 (0.2 × Ferry) | **a run failed** | 3 at 96d69d5 |
| main-job | `wire_gib`, mean | 60.2 | 60.6 | 73.8 (1.25 × Ferry) | **a run failed** | 3 at 96d69d5 |
| main-job | `job_s`, mean | 98.2 | 108 | 96.4 (1.25 × Ferry) | **a run failed** | 3 at 96d69d5 |
| one-guest-10g | `job_s`, median | 1.68 | 1.77 | 1.79 (1.3 × Ferry) | met | 3 at a438058 |
| one-guest-8gib | `blackout_ms.p50`, median | 0.516 | 0.578 | 2.49 (one-guest-10g) | met | 3 at bca51cd |
| linux-one-guest | `client_wait_ms.p50`, median | 80.7 | 80.7 | 30 | **missed** | 1 at b550509 |
| linux-one-guest | `client_wait_ms.p50`, median | 80.7 | 80.7 | 459 (QEMU's pre-copy) | met | 1 at b550509 |
| linux-one-guest | `blackout_ms.p50`, median | 17.1 | 17.1 | 8 | **missed** | 1 at b550509 |

The main job's outages come at fixed shares of its progress. With the same four outages at random times, and aimed at guests that had just been handed over,
[one run of each](hybrid-passes.md#outages-that-dont-miss-the-split) in hybrid mode stalled for 0.004 and 0.69 s.

### With a management network
[main-job-fallback](../scenarios/main-job-fallback.json) is the main job on hosts that also have a slow second network,
which the faults leave alone.

| median (worst) | Ferry |
| --- | --- |
| `stall_s.mean` | 0.631 (1.28) |
| `stall_s.p99` | 4.87 (10.3) |
| `calm_stall_s.mean` | 0.554 (1.09) |
| `job_s` | 86.3 (131) |
| `resume_s.max` | 0.181 (1.53) |
| `unblock_s.max` | 0.183 (1.53) |
| runs that held | 7 of 7 |
| alone on the machine | yes |
| measured at | 96d69d5 |

One guest whose streams hang:

| median (worst) | previous version | Ferry |
| --- | --- | --- |
| `longest_block_s` | 1.5 (1.5) | 0.0299 (0.0299) |
| `resume_s.max` | 1.51 (1.51) | 0.039 (0.039) |
| `stall_s.mean` | 1.84 (1.84) | 0.27 (0.27) |
| `stall_s.p99` | 1.84 (1.84) | 0.27 (0.27) |
| `calm_stall_s.mean` | 0.338 (0.338) | 0.239 (0.239) |
| `job_s` | 6.34 (6.34) | 5.1 (5.1) |
| runs that held | 1 of 1 | 1 of 1 |
| alone on the machine | yes | yes |
| measured at | 1b2686c | a438058 |

One guest on a link that loses 5% of its packets:

| median (worst) | Ferry |
| --- | --- |
| `stall_s.mean` | 0.834 (0.834) |
| `longest_block_s` | 0.0617 (0.0617) |
| `split_s.mean` | 2.31 (2.31) |
| `pauses` | 0 (0) |
| runs that held | 1 of 1 |
| alone on the machine | yes |
| measured at | a438058 |

One guest, and then 300, behind a switch that reboots for 25 s, with a [fallback network](../docs/internals/paths.md):

| median (worst) | Ferry |
| --- | --- |
| `longest_block_s` | 0.11 (0.11) |
| `resume_s.max` | 0.113 (0.113) |
| `stall_s.mean` | 2.53 (2.53) |
| `stall_s.p99` | 2.53 (2.53) |
| `calm_stall_s.mean` | 0.296 (0.296) |
| `job_s` | 30 (30) |
| runs that held | 1 of 1 |
| alone on the machine | yes |
| measured at | 1b2686c |

| median (worst) | Ferry |
| --- | --- |
| `longest_block_s` | 0.66 (0.66) |
| `resume_s.max` | 0.687 (0.687) |
| `stall_s.mean` | 22 (22) |
| `stall_s.p99` | 28.5 (28.5) |
| `calm_stall_s.mean` | 16.1 (16.1) |
| `job_s` | 92.9 (92.9) |
| runs that held | 1 of 1 |
| alone on the machine | yes |
| measured at | 1b2686c |

## Busy networks
In [busy-network](../scenarios/busy-network.json), another tenant's bursts fill the uplink that the evacuation needs.
The three patterns of bursts ran side by side.

| median (worst) | Ferry |
| --- | --- |
| `cross_traffic_share` | 1.09 (1.09) |
| `cross_flow_mbit` | 890 (890) |
| `stall_s.mean` | 2.13 (2.13) |
| `stall_s.p99` | 2.49 (2.49) |
| `fault_wait_us.p50` | 3,043 (3,043) |
| `fault_wait_us.p99` | 5,867 (5,867) |
| `job_s` | 34.6 (34.6) |
| runs that held | 1 of 1 |
| alone on the machine | no |
| measured at | a438058 |

The same with [bursts of 10 ms](../scenarios/busy-short-bursts.json), and [of 5 s](../scenarios/busy-long-bursts.json):

| median (worst) | Ferry |
| --- | --- |
| `cross_traffic_share` | 0.536 (0.536) |
| `cross_flow_mbit` | 1,229 (1,229) |
| `stall_s.mean` | 1.38 (1.38) |
| `stall_s.p99` | 1.8 (1.8) |
| `fault_wait_us.p50` | 1,324 (1,324) |
| `fault_wait_us.p99` | 5,438 (5,438) |
| `job_s` | 13.1 (13.1) |
| runs that held | 1 of 1 |
| alone on the machine | no |
| measured at | a438058 |

| median (worst) | Ferry |
| --- | --- |
| `cross_traffic_share` | 0.686 (0.686) |
| `cross_flow_mbit` | 1,101 (1,101) |
| `stall_s.mean` | 1.7 (1.7) |
| `stall_s.p99` | 3.69 (3.69) |
| `fault_wait_us.p50` | 4,190 (4,190) |
| `fault_wait_us.p99` | 6,082 (6,082) |
| `job_s` | 12.1 (12.1) |
| runs that held | 1 of 1 |
| alone on the machine | no |
| measured at | a438058 |

[busy-network-priority](../scenarios/busy-network-priority.json) is busy-network again, on switches that honour priority marks.

| median (worst) | Ferry |
| --- | --- |
| `cross_traffic_share` | 1.5 (1.5) |
| `cross_flow_mbit` | 764 (764) |
| `stall_s.mean` | 0.586 (0.586) |
| `stall_s.p99` | 0.824 (0.824) |
| `fault_wait_us.p50` | 449 (449) |
| `fault_wait_us.p99` | 932 (932) |
| `job_s` | 29.1 (29.1) |
| runs that held | 1 of 1 |
| alone on the machine | yes |
| measured at | a438058 |

## One guest
The guest writes to random pages as fast as it can, so nothing about it can be predicted. iperf3 and
the bare fault (userfaultfd and one TCP exchange, with no TLS and no bulk beside it) cross the lab's
own switch, and iperf3's CPU shows what that switch and TCP cost. [QEMU 7.2](../bench/qemu/README.md)
runs with Reno and, unless it says one channel, `postcopy-preempt`. Its link is a single veth pair,
which costs less than the lab's switch, and its figures come from its own guest and counters.

1 GiB over 10 Gbit/s. Ferry's median fault was slower than the previous version's in each round, by 30% between the medians, and the cause has not been isolated.
Its blackout was shorter here, but longer in [twelve earlier runs](blackout.md#the-result). `job_s` includes reserving memory, which was slow in these runs.

| median (worst) | first version | previous version | Ferry | Ferry, hybrid | QEMU, TLS | QEMU, no TLS | QEMU, no TLS, one channel | iperf3 | bare fault, sleeping | bare fault, polling |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `split_s.mean` | 0.905 (0.905) | 0.925 (0.93) | 0.924 (0.927) | 0.225 (0.286) | 2.88 (2.95) | 1.12 (1.19) | 1.24 (1.25) | 0.902 (0.923) |  |  |
| `job_s` | 2.94 (3.04) | 1.72 (1.77) | 1.38 (1.38) | 1.68 (1.77) |  |  |  |  |  |  |
| `fault_wait_us.p50` | 304 (310) | 83.5 (90.4) | 108 (137) | 23.1 (23.6) | 543 (669) | 1,540 (1,591) | 8,363 (9,220) |  | 136 (148) | 58.9 (64.4) |
| `fault_wait_us.p99` | 734 (768) | 361 (565) | 352 (626) | 314 (370) | 2,879 (3,939) | 4,141 (5,757) | 11,360 (12,220) |  | 207 (242) | 110 (112) |
| `blackout_ms.p50` | 0.363 (0.399) | 0.389 (0.414) | 0.295 (0.321) | 2.49 (2.69) | 1 (1) | 1 (1) | 2 (2) |  |  |  |
| `agent_cpu_s_per_gib` | 5.28 (5.44) | 6.34 (6.52) | 6.12 (6.18) | 5.58 (6.25) | 4.65 (4.81) | 1.54 (1.6) | 1.64 (1.65) | 1.24 (1.28) |  |  |
| runs that held | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 |
| alone on the machine | yes | yes | yes | yes | yes | yes | yes | yes | yes | yes |
| measured at | a438058 | a438058 | a438058 | a438058 | a438058 | a438058 | bca51cd | a438058 | bca51cd | bca51cd |

With no cap:

| median (worst) | first version | Ferry | QEMU, TLS | QEMU, no TLS | QEMU, no TLS, one channel | iperf3 | iperf3, 8 streams |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `split_s.mean` | 0.397 (0.422) | 0.242 (0.242) | 3.34 (3.37) | 1.09 (1.27) | 0.754 (0.756) | 0.409 (0.477) | 0.0777 (0.0876) |
| `job_s` | 0.581 (0.582) | 0.697 (0.759) |  |  |  |  |  |
| `fault_wait_us.p50` | 236 (239) | 93.5 (102) | 549 (710) | 1,635 (1,689) | 5,757 (5,757) |  |  |
| `fault_wait_us.p99` | 1,947 (2,883) | 820 (923) | 5,038 (6,756) | 6,755 (7,077) | 6,667 (6,667) |  |  |
| `blackout_ms.p50` | 0.314 (0.402) | 0.335 (0.37) | 2 (2) | 2 (2) | 1 (1) |  |  |
| `agent_cpu_s_per_gib` | 3.12 (3.16) | 4.75 (4.75) | 5.6 (5.83) | 1.5 (1.82) | 1 (1.02) | 0.71 (0.801) | 0.819 (0.878) |
| runs that held | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 |
| alone on the machine | yes | yes | yes | yes | yes | yes | yes |
| measured at | bca51cd | a438058 | bca51cd | bca51cd | a438058 | bca51cd | bca51cd |

8 GiB over 10 Gbit/s:

| median (worst) | first version | Ferry | Ferry, hybrid |
| --- | --- | --- | --- |
| `split_s.mean` | 7.22 (7.23) | 7.27 (7.27) | 5.14 (5.23) |
| `job_s` | 7.93 (7.94) | 7.59 (7.67) | 8.67 (8.75) |
| `fault_wait_us.p50` | 313 (318) | 136 (136) | 62 (63.7) |
| `fault_wait_us.p99` | 1,070 (1,089) | 451 (458) | 395 (406) |
| `blackout_ms.p50` | 0.338 (0.407) | 0.285 (0.317) | 0.516 (0.578) |
| `agent_cpu_s_per_gib` | 3.97 (4.01) | 5.22 (5.4) | 5.34 (5.44) |
| runs that held | 3 of 3 | 3 of 3 | 3 of 3 |
| alone on the machine | yes | yes | yes |
| measured at | bca51cd | bca51cd | bca51cd |

A slow link, on which the cost is in wake-ups. The two columns are from different machines:

| median (worst) | previous version | Ferry |
| --- | --- | --- |
| `split_s.mean` | 9.08 (9.08) | 9.17 (9.17) |
| `job_s` | 9.19 (9.19) | 9.41 (9.41) |
| `fault_wait_us.p50` | 206 (206) | 268 (268) |
| `fault_wait_us.p99` | 1,044 (1,044) | 1,110 (1,110) |
| `blackout_ms.p50` | 0.566 (0.566) | 0.428 (0.428) |
| `agent_cpu_s_per_gib` | 35 (35) | 7.42 (7.42) |
| runs that held | 1 of 1 | 1 of 1 |
| alone on the machine | yes | yes |
| measured at | d8a21c4 | a438058 |

A guest that writes at a quarter of the link's speed. QEMU pre-copies for at most 1.5 times its memory, and then goes to post-copy.
Under TCG, QEMU 7.2's pre-copy fails the guest's own count of its writes, so its run is shown as not holding:

| median (worst) | previous version, hybrid | Ferry | Ferry, hybrid | QEMU, pre-copy first, no TLS |
| --- | --- | --- | --- | --- |
| `stall_s.mean` | 0.121 (0.121) | 1.22 (1.22) | 0.00976 (0.00976) | 0.016 (0.016) |
| `lost_work_s.mean` |  | 0 (0) | 0.202 (0.202) |  |
| `split_s.mean` | 0.331 (0.331) | 2.3 (2.3) | 0.0155 (0.0155) | 0 (0) |
| `blackout_ms.p50` | 0.291 (0.291) | 0.824 (0.824) | 1.97 (1.97) | 16 (16) |
| `job_s` | 2.79 (2.79) | 2.4 (2.4) | 2.93 (2.93) | 2.9 (2.9) |
| `wire_gib` | 1.18 (1.18) | 1.05 (1.05) | 1.24 (1.24) | 1.29 (1.29) |
| `agent_cpu_s_per_gib` | 4.14 (4.14) | 7.63 (7.63) | 4 (4) | 1.56 (1.56) |
| `huge_mapped_percent.mean` | 0 (0) | 100 (100) | 100 (100) |  |
| runs that held | 1 of 1 | 1 of 1 | 1 of 1 | 0 of 1 |
| alone on the machine | yes | yes | yes | yes |
| measured at | d8a21c4 | d8a21c4 | d8a21c4 | d8a21c4 |

A busy guest of 32 GiB on 25 Gbit/s. Use `--touch-memory` in a VM, or the first run pays for memory that was never touched,
as the worse of these two hybrid runs did:

| median (worst) | Ferry | Ferry, hybrid |
| --- | --- | --- |
| `time_over_bound` | 1.18 (1.18) | 1.86 (2.11) |
| `stall_s.mean` | 6.42 (6.42) | 0.435 (0.494) |
| `lost_work_s.mean` | 0.000776 (0.000776) | 1.96 (2.14) |
| `split_s.mean` | 12 (12) | 0.465 (0.538) |
| `blackout_ms.p50` | 0.511 (0.511) | 35.6 (36.2) |
| `job_s` | 13 (13) | 20.5 (23.2) |
| `wire_gib` | 33.7 (33.7) | 40.5 (41) |
| `agent_cpu_s_per_gib` | 4.88 (4.88) | 6.72 (8.61) |
| `huge_mapped_percent.mean` | 100 (100) | 100 (100) |
| runs that held | 1 of 1 | 2 of 2 |
| alone on the machine | yes | yes |
| measured at | d8a21c4 | d8a21c4 |

### What accessed bits are worth
The main job's commonest guest in post-copy, with an accessed bit for each page, for each 2 MiB, and with none.
A real VM gets bits for each 32 KiB, and only from a short sample before its move.

| median (worst) | Ferry |
| --- | --- |
| `stall_s.mean` | 0.136 (0.136) |
| `lost_work_s.mean` | 0 (0) |
| `job_s` | 2.38 (2.38) |
| runs that held | 1 of 1 |
| alone on the machine | yes |
| measured at | d8a21c4 |

| median (worst) | Ferry |
| --- | --- |
| `stall_s.mean` | 0.293 (0.293) |
| `lost_work_s.mean` | 0.00938 (0.00938) |
| `job_s` | 3.87 (3.87) |
| runs that held | 1 of 1 |
| alone on the machine | yes |
| measured at | d8a21c4 |

| median (worst) | Ferry |
| --- | --- |
| `stall_s.mean` | 0.321 (0.321) |
| `lost_work_s.mean` | 0.00825 (0.00825) |
| `job_s` | 3.86 (3.86) |
| runs that held | 1 of 1 |
| alone on the machine | yes |
| measured at | d8a21c4 |

## A real VM
The guest of `linux-one-guest` is moved ten times in each run, by Ferry and by QEMU's own migration, with the same hardware, client and
link. Everything runs under TCG. A blackout lasts from the source QEMU's `STOP` event to the destination's `RESUME`, and here `p99` is the
longest of the ten. `job_s` is one move. [The journal](blackout.md) says where the time goes. This case needs root.

| median (worst) | Ferry | Ferry, hybrid | QEMU's post-copy | QEMU's pre-copy |
| --- | --- | --- | --- | --- |
| `client_wait_ms.p50` | 217 (217) | 80.7 (80.7) | 598 (598) | 459 (459) |
| `client_wait_ms.max` | 246 (246) | 120 (120) | 661 (661) | 640 (640) |
| `blackout_ms.p50` | 20.5 (20.5) | 17.1 (17.1) | 58 (58) | 11.8 (11.8) |
| `blackout_ms.p99` | 22.1 (22.1) | 22.2 (22.2) | 94.2 (94.2) | 18.8 (18.8) |
| `job_s` | 1.76 (1.76) | 1.59 (1.59) | 1.56 (1.56) | 1.94 (1.94) |
| runs that held | 1 of 1 | 1 of 1 | 1 of 1 | 1 of 1 |
| alone on the machine | no | no | no | no |
| measured at | b550509 | b550509 | b550509 | b550509 |

## Recovery
A silent cut of 60 s, with nobody attending:

| median (worst) | first version | Ferry | QEMU, no TLS | QEMU, tuned sysctls |
| --- | --- | --- | --- | --- |
| `resume_s.max` | 0.0444 (0.0691) | 0.126 (0.231) | 46.7 (49.2) | 0.0014 (0.83) |
| `unblock_s.max` | 0.0444 (0.0691) | 0.126 (0.231) |  |  |
| runs that held | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 |
| alone on the machine | no | no | no | no |
| measured at | bca51cd | bca51cd | bca51cd | bca51cd |

300 migrations through a switch reboot:

| median (worst) | first version | Ferry |
| --- | --- | --- |
| `resume_s.max` | 0.437 (0.552) | 0.51 (0.51) |
| `unblock_s.max` | 0.537 (0.552) | 0.51 (0.51) |
| `reconcile_bytes.max` | 162 (162) | 222 (222) |
| `job_s` | 90.1 (90.2) | 99.8 (99.8) |
| `agent_cpu_s_per_gib` | 25.8 (29.8) | 34.2 (34.2) |
| `agent_rss_mib` | 21.3 (21.4) | 25.5 (25.5) |
| `agent_mib_per_migration` |  | 0.477 (0.477) |
| `fault_wait_us.p50` | 4,091 (5,792) | 1,566 (1,566) |
| runs that held | 3 of 3 | 1 of 1 |
| alone on the machine | yes | yes |
| measured at | bca51cd | a438058 |

Eight guests of 512 GiB, resuming over 50 Mbit/s:

| median (worst) | first version | Ferry |
| --- | --- | --- |
| `resume_s.max` | 0.222 (0.392) | 0.186 (0.359) |
| `unblock_s.max` | 0.223 (0.392) | 0.187 (0.359) |
| `reconcile_bytes.max` | 164 (164) | 167 (167) |
| `job_s` | 72 (72.3) | 72.8 (72.8) |
| `agent_cpu_s_per_gib` | 24.4 (24.7) | 31.9 (32.4) |
| `agent_rss_mib` | 38.9 (39) | 61.2 (61.3) |
| `agent_mib_per_migration` |  |  |
| runs that held | 0 of 3 | 3 of 3 |
| alone on the machine | no | no |
| measured at | bca51cd | bca51cd |

In [storm-thin-uplink](../scenarios/storm-thin-uplink.json), the rebooted switch comes back with 50 Mbit/s for 300 migrations.

| median (worst) | Ferry |
| --- | --- |
| `resume_s.max` | 1.07 (1.07) |
| `unblock_s.max` | 1.07 (1.07) |
| `reconcile_bytes.max` | 232 (232) |
| `job_s` | 87.4 (87.4) |
| `agent_cpu_s_per_gib` | 34.7 (34.7) |
| `agent_rss_mib` | 24.9 (24.9) |
| `agent_mib_per_migration` | 0.407 (0.407) |
| `pauses` | 300 (300) |
| runs that held | 1 of 1 |
| alone on the machine | yes |
| measured at | a438058 |

At `60f0f79`, two variants with half that uplink failed, and one of them broke the 10 s promise. They are among the failed runs below. The cause has since been
[found and cured](thin-links.md), and [promises.md](../docs/internals/promises.md) says how thin a link may be.

## Draining a rack
At `bca51cd`, Ferry took 8% longer than the first version, for a third of its stall outside faults. Both need the cores: at 4b36e66,
beside storm-300, each took over 1.3 times the bound.

| median (worst) | first version | Ferry |
| --- | --- | --- |
| `time_over_bound` | 1.08 (1.09) | 1.16 (1.17) |
| `job_s` | 71.5 (71.9) | 77 (77.4) |
| `fault_wait_us.p99` | 1,252 (1,265) | 862 (899) |
| `stall_s.mean` | 1.75 (1.75) | 1.21 (1.68) |
| `stall_s.p99` |  |  |
| `calm_stall_s.mean` | 0.794 (0.799) | 0.253 (0.261) |
| `split_s.mean` | 5.17 (5.17) | 5.56 (5.62) |
| runs that held | 3 of 3 | 3 of 3 |
| alone on the machine | yes | yes |
| measured at | bca51cd | bca51cd |

One host has half of the rack's memory:

| median (worst) | previous version | Ferry |
| --- | --- | --- |
| `time_over_bound` | 1.21 (1.21) | 1.14 (1.14) |
| `job_s` | 20.7 (20.7) | 19.6 (19.6) |
| `stall_s.mean` | 0.103 (0.103) | 0.0726 (0.0726) |
| runs that held | 1 of 1 | 1 of 1 |
| alone on the machine | yes | yes |
| measured at | d8a21c4 | a438058 |

## Failed runs
The lab now also checks that no migration crawls far below its share of a link. The first version fails that check in storm-giants.

350 runs are kept, and 7 failed.

| commit | case | system | seed | violations |
| --- | --- | --- | --- | --- |
| bca51cd | storm-giants | first | 107 | vm2, from r0h2 to r1h2, only crawled from 44.8 s on: at most 6.90 Mbit/s, where 12.50 were due |
| bca51cd | storm-giants | first | 108 | vm5, from r0h5 to r1h5, only crawled from 44.8 s on: at most 6.89 Mbit/s, where 12.50 were due |
| bca51cd | storm-giants | first | 109 | vm2, from r0h2 to r1h2, only crawled from 54.9 s on: at most 6.90 Mbit/s, where 12.50 were due |
| d8a21c4 | one-writer | qemu-hybrid | 151 | a write was lost |
| 60f0f79 | storm-thin-uplink at 25 Mbit/s | ferry | 113 | vm24, from r0h24 to r1h24, was still blocked 12.1 s after its path healed; vm134, from r0h14 to r1h14, was still blocked 11.4 s after its path healed; pauses is 470, and should be at most 400; and one more, which was not kept |
| 60f0f79 | storm-thin-uplink at 25 Mbit/s with a reset | ferry | 113 | pauses is 682, and should be at most 400 |
| 96d69d5 | main-job | hybrid | 102 | stopped after 220 s without a verdict, while the VM's cores waited 2,595 s for their host |
