# The first working version

*2027-01-04*

It is commit **9ddc473**. It already had TLS, an urgent lane, parallel bulk lanes, huge pages and a
window that follows delay. Busy pages first, paced bulk, polling and the faster cipher came after it.
`./dev bench` builds it, and runs it in today's lab as the system `first`.

These are its reports' main figures, from a VM with 32 AMD EPYC cores. Every run held all five promises,
with no false pause. More figures are in `docs/reports/bench.csv` as it was at `cd5ff09`; the whole reports were
not kept. drain-rack and storm-300 ran beside each other, and only once.

| scenario | seed | `stall_s.mean` | `calm_stall_s.mean` | `split_s.mean` | `job_s` | `blackout_ms.p50` | `fault_wait_us.p50` | `fault_wait_us.p99` | `resume_s.max` | `agent_cpu_s_per_gib` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| drain-rack | 102 | 3.044 | 1.626 | 6.866 | 93.09 | 0.9928 | 712.4 | 4453 | 1.45 | 7.012 |
| main-job | 101 | 1.348 | 0.6651 | 2.813 | 69.3 | 0.7312 | 506.2 | 1482 | 1.386 | 4.876 |
| main-job | 102 | 1.694 | 0.6786 | 3.247 | 67.58 | 0.8271 | 526 | 1527 | 1.495 | 4.992 |
| main-job | 103 | 1.716 | 0.699 | 3.32 | 71.3 | 0.7102 | 530.7 | 1473 | 1.516 | 4.983 |
| main-job | 104 | 1.218 | 0.6738 | 2.847 | 72.02 | 0.7834 | 511.9 | 1521 | 1.507 | 4.958 |
| main-job | 105 | 1.46 | 0.666 | 2.866 | 84.32 | 0.7312 | 500.4 | 1445 | 1.506 | 4.86 |
| one-guest-10g | 103 | 0.8674 | 0.8674 | 0.9108 | 1.055 | 0.2816 | 278.5 | 1190 |  | 3.79 |
| one-guest-10g | 104 | 0.8718 | 0.8718 | 0.9148 | 1.075 | 0.3183 | 322.6 | 1506 |  | 4.27 |
| one-guest-10g | 105 | 0.9905 | 0.9905 | 1.049 | 1.255 | 0.5865 | 412.5 | 2001 |  | 5.08 |
| one-guest-uncapped | 104 | 0.3151 | 0.3151 | 0.3324 | 0.475 | 0.3233 | 243.9 | 2537 |  | 2.51 |
| one-guest-uncapped | 105 | 0.3767 | 0.3767 | 0.3971 | 0.583 | 0.5646 | 266.8 | 1652 |  | 3.09 |
| one-guest-uncapped | 106 | 0.4254 | 0.4254 | 0.4476 | 0.755 | 0.3242 | 279.9 | 3663 |  | 3.46 |
| storm-300 | 106 | 39.58 | 14.36 | 72.22 | 92.67 | 9.538 | 3376 | 18480 | 0.5534 | 31.09 |

**What has changed since** ([the measurements of 0.2](measurements-of-0.2.md)). Over the main job's five seeds,
mean stall fell from 1.49 to 1.13 s, against a floor of 0.67, and stall outside faults from 0.68 to
0.20 s. The price: CPU rose from 4.9 to 7.1 s a GiB, and the job from 73 to 79 s.

**A trap.** In our first round this version's job took 27.6 s for 8 GiB against 7.7 s, and we nearly had
a gain to report. It had only run first, in a new VM whose memory had never been used. With memory
touched beforehand it takes 8.3 s.
