# What the fixes cost the main job
*2027-01-06*

[The main job](../docs/performance.md#the-main-job) ran at `14e2698`, before the fixes of [the bugs from B1 on](bugs/README.md), and at `a0e2bb1`, after nearly all of them. The two took turns, three times each,
on 32 cores of an AMD EPYC that ran nothing else. Every run had the seed 101. The figures are medians, with their ranges.

    ./dev bench main-job --systems hybrid,ferry --rounds 1 --results FILE

| | hybrid, before | hybrid, after | post-copy, before | post-copy, after |
| --- | --- | --- | --- | --- |
| stall, s | 0.0052 (0.0052 to 0.0056) | 0.0053 (0.0050 to 0.0054) | 0.86 (0.85 to 1.10) | 0.98 (0.82 to 1.28) |
| stall outside outages, s | the same | the same | 0.20 (0.19 to 0.20) | 0.21 (0.18 to 0.28) |
| lost work, s | 0.024 (0.015 to 0.025) | 0.017 (0.016 to 0.025) | under 0.001 | under 0.001 |
| the job, s | 86 (85 to 89) | 87 (81 to 90) | 85 (84 to 89) | 89 (82 to 90) |
| the slowest resume, s | 1.1 (1.0 to 1.9) | 1.6 (0.7 to 2.2) | 0.28 (0.07 to 0.29) | 0.29 (0.08 to 0.41) |
| CPU, s/GiB | 4.0 (4.0 to 4.1) | 4.0 (3.8 to 4.1) | 7.6 (7.6 to 8.4) | 7.7 (7.5 to 7.8) |

The ranges overlap for every figure, so three runs show no cost. They could hide one of a tenth or more in post-copy's stall. The machine's host kept the first run after the fixes waiting
longest, and that run has the 0.28 s.

This job has no sparse guest on an old kernel, no bandwidth cap and no lost store. Those are where the fixes do cost, and each bug's file says how much.
