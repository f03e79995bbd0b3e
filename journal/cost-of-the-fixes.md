# What the fixes after 0.4 cost

*2027-01-09*

`202b616` and `1455c30` ran in turn, three times each, on a quiet machine with 32 cores of an AMD EPYC:

    ./dev bench main-job big-guest --systems hybrid --rounds 1 --from-round 8420

Here the guest of `big-guest` was changed to meet the fixes of memory: 2 GiB, 2 vCPUs, no `huge_pages`, half zeros, and 50,000 uniform accesses a second, of which 5% write. Every run kept every promise.

| median (range) | `202b616` | `1455c30` |
| --- | --- | --- |
| main job: time, s | 83.8 (76.8 to 88.7) | 75.0 (71.4 to 75.8) |
| its stall for each guest, ms | 3.9 (3.9 to 4.2) | 3.8 (3.6 to 4.3) |
| its lost time for each guest, ms | 5.1 (5.0 to 5.5) | 6.4 (5.3 to 7.1) |
| its CPU, s for each GiB | 5.2 (4.8 to 5.6) | 5.1 (4.9 to 5.3) |
| the sparse guest: time, s | 2.56 (2.53 to 2.57) | **4.64** (4.38 to 4.93) |
| its blackout, ms | 5.5 (5.3 to 6.9) | **17.8** (17.5 to 25.8) |
| its CPU, s for each GiB | 5.3 (5.3 to 5.7) | 7.3 (6.6 to 7.4) |

The main job pays nothing that three runs can show. Its gain in time is probably that of `d7d54cd`, which lies between the two.
The sparse guest's destination now gives memory to each touched page of zeros, and frees the reservation's slack inside the blackout. We did not time those two apart.

`sparse-512gib` does not exist at `202b616`, so a first attempt timed only `b2012c0`: a blackout of 52 ms (46 to 54), where a draft of `d7d54cd` had 42.
Pure post-copy and real VMs were not timed.

## The next fixes
`202b616` and `f399054` ran in the same way, with `./dev bench main-job --systems hybrid --rounds 1 --from-round 9137`. Every run kept every promise.

| median (range) | `202b616` | `f399054` |
| --- | --- | --- |
| main job: time, s | 78.9 (77.2 to 81.7) | 74.5 (74.1 to 74.9) |
| its stall for each guest, ms | 4.2 (3.7 to 4.3) | 3.9 (3.8 to 4.0) |
| its lost time for each guest, ms | 5.5 (4.9 to 5.5) | 5.5 (4.9 to 5.6) |
| its CPU, s for each GiB | 4.9 (4.8 to 5.7) | 5.0 (4.9 to 5.1) |

## In post-copy
`202b616` and `0f0fc9e` ran in the same way, with `--systems ferry`.

| median (range) | `202b616` | `0f0fc9e` |
| --- | --- | --- |
| main job: time, s | 73.5 (72.2 to 74.1) | 76.7 (75.1 to 81.0) |
| its stall for each guest, s | 0.71 | 0.67 |
| its slowest resume, s | 0.08 | 0.08 |
| its CPU, s for each GiB | 7.6 | 7.5 |

## The fixes of cells, rolls and real VMs
`202b616` and `7c57dfa` ran in the same way, with `--from-round 9411`.

| median (range) | `202b616` | `7c57dfa` |
| --- | --- | --- |
| hybrid main job: time, s | 81.0 (78.3 to 86.6) | 76.6 (76.2 to 77.2) |
| its stall for each guest, ms | 4.2 | 4.3 |
| `linux-one-guest`, `vm-ferry`: blackout, ms | 34.7 (34.4 to 46.6) | 40.4 (32.7 to 40.4) |
| its client's longest wait, ms | 262 | 256 |

## The fixes of late hosts and failing disks
`202b616` and `620b00b` ran in the same way, with `--from-round 9523`. The second's cores waited 12 to 63 s for their host in each run, and the first's 3 s.

| median (range) | `202b616` | `620b00b` |
| --- | --- | --- |
| hybrid main job: time, s | 77.8 (76.8 to 80.5) | 79.7 (75.6 to 80.3) |
| its stall for each guest, ms | 3.8 (3.8 to 3.9) | 4.3 (4.2 to 5.1) |
| `linux-one-guest`, `vm-ferry`: blackout, ms | 32.9 (26.8 to 37.2) | 32.4 (30.4 to 41.2) |
| its client's median wait, ms | 222 (217 to 226) | 228 (221 to 243) |
| its client's longest wait, ms | 249 (232 to 279) | 277 (261 to 698) |

The flush of UEFI variables before a stop came later, and was not timed.
