# QEMU 7.2's post-copy, measured alone

*2027-01-08*

[The benchmark's page](../bench/qemu/README.md) has the method, and [its caveats](../bench/qemu/README.md#caveats).

Made with the script of `5adb3a2`; [performance.md](../docs/performance.md) has later runs beside Ferry.
QEMU 7.2.22 with TCG, on 16 CPUs of a 32-core AMD EPYC VM, Linux 7.3. Median (range) of 3 runs.
Uniform writes and BBR (the machine's default) unless stated. Downtime was 1–2 ms in 44 of the
45 runs, and 46 ms in one TLS run.

| Link and options | Total, s | Gbit/s | Requests | Blocked, s | CPU s/GiB, source + dest. | Guest stall p50, ms | Guest stall p99, ms | Request p50 / p99, ms |
|---|---|---|---|---|---|---|---|---|
| unshaped | 1.37 (1.27–1.45) | 6.26 | 128 (100–174) | 1.34 | 0.78 + 1.37 | 13.33 (8.69–14.14) | 15.8 (11.1–18.2) | 12.93 / 15.9 |
| unshaped, preempt | 1.50 (1.43–1.65) | 5.72 | 966 (936–1022) | 1.40 | 0.83 + 1.56 | 0.88 (0.83–1.03) | 7.1 (6.0–7.5) | 0.77 / 7.1 |
| 10gbit | 1.50 (1.35–1.60) | 5.74 | 151 (105–251) | 1.47 | 0.83 + 1.49 | 9.90 (7.48–15.77) | 12.7 (9.5–21.4) | 9.67 / 12.4 |
| 10gbit, preempt | 1.59 (1.55–1.64) | 5.40 | 1029 (947–1159) | 1.45 | 0.79 + 1.68 | 0.88 (0.83–0.88) | 8.7 (4.1–9.9) | 0.77 / 8.4 |
| 1gbit | 8.99 (8.99–8.99) | 0.96 | 639 (625–660) | 8.86 | 0.53 + 1.38 | 14.14 (14.14–14.95) | 16.6 (16.6–17.4) | 13.96 / 16.7 |
| 1gbit, preempt | 8.99 (8.99–8.99) | 0.96 | 1760 (1755–1781) | 8.76 | 0.55 + 1.62 | 6.67 (5.56–6.67) | 7.5 (7.5–7.5) | 6.40 / 7.2 |
| 10gbit, hot | 1.50 (1.35–1.53) | 5.73 | 168 (111–176) | 1.46 | 0.80 + 1.50 | 10.71 (7.88–15.76) | 13.3 (11.5–19.8) | 10.42 / 12.7 |
| 10gbit, hot, preempt | 1.58 (1.52–1.59) | 5.43 | 1061 (904–1115) | 1.45 | 0.85 + 1.66 | 0.83 (0.77–0.98) | 7.1 (5.6–9.1) | 0.73 / 6.8 |
| 10gbit, sequential | 1.81 (1.80–1.83) | 4.74 | 3743 (3169–4122) | 0.61 | 0.84 + 2.12 | 0.19 (0.16–0.19) | 0.7 (0.6–0.8) | 0.09 / 0.6 |
| 10gbit, sequential, preempt | 1.75 (1.62–1.83) | 4.92 | 4195 (3714–5034) | 0.60 | 0.81 + 2.07 | 0.16 (0.12–0.19) | 0.6 (0.5–0.7) | 0.07 / 0.5 |
| 10gbit, TLS | 14.46 (3.59–17.31) | 0.59 | 1576 (364–1872) | 14.26 | 16.46 + 6.59 | 6.36 (6.16–9.90) | 41.2 (12.7–41.2) | 6.07 / 40.5 |
| 10gbit, TLS, preempt | 16.59 (15.62–18.54) | 0.52 | 2406 (2008–2461) | 16.25 | 19.27 + 7.70 | 3.94 (3.19–6.36) | 38.0 (36.4–39.6) | 3.74 / 38.2 |
| 10gbit, Reno, preempt | 1.36 (1.32–1.40) | 6.32 | 916 (902–941) | 1.26 | 0.52 + 1.42 | 1.77 (0.80–1.77) | 6.2 (5.2–6.7) | 1.67 / 6.0 |
| 10gbit, TLS, Reno | 3.33 (3.18–3.49) | 2.58 | 919 (126–1131) | 3.20 | 1.68 + 3.36 | 3.33 (2.88–36.36) | 4.5 (3.9–41.2) | 3.32 / 4.4 |
| 10gbit, TLS, Reno, preempt | 3.47 (3.43–3.50) | 2.48 | 3661 (3412–3874) | 3.08 | 1.93 + 3.74 | 0.67 (0.57–0.72) | 4.3 (3.7–6.2) | 0.59 / 4.2 |

A second set of three runs, on all 32 CPUs of the otherwise idle machine, with Reno and preempt: unshaped without TLS took
1.06 s (1.01–1.08) at 1.56 CPU s/GiB, QEMU's best here; 10gbit with TLS took 3.38 s (3.38–3.51), with a guest stall p99 of
3.3 ms (3.1–4.5).

Silent cuts at 1gbit, once a quarter of RAM has moved. "Resumed" is the time from the heal until
1 MiB more has arrived. The first six rows pool equal numbers of runs with and without preempt;
the rest use preempt.

| Cut | Action | Runs | QEMU pauses by itself | Resumed, s | Reconciliation | Pages sent twice |
|---|---|---|---|---|---|---|
| 5 s | none | 6 | no | 1.56 (1.42–1.68) | none | 0 |
| 30 s | none | 6 | no | 23.9 (23.1–36.4) | none | 0 |
| 60 s | none | 4 | no | 59.8 (46.2–73.0) | none | 0 |
| 5 s | operator | 6 | – | 0.053 (0.012–0.059) | 32,856 B | 343 (269–568) |
| 30 s | operator | 6 | – | 0.051 (0.011–0.055) | 32,856 B | 294 (267–391) |
| 60 s | operator | 4 | – | 0.031 (0.011–0.055) | 32,856 B | 349 (332–620) |
| 1020 s | none | 1 | source only, after 938 s | not within 60 s | – | – |
| 60 s | none; `tcp_rto_max_ms=1000` | 2 | source only, after 14.8 s | not within 30 s | – | – |
| 60 s | none; that and `tcp_retries2=255` | 2 | no | 0.90 (0.89–0.90) | none | 0 |

Reconciliation is the received-page bitmap, one bit per page, without protocol headers. With an
operator it ended either about 3 ms (5 runs) or 43–51 ms (11 runs) after the heal.

`no_write_lost` held in every completed run. The shaper's queue of about 7 ms matches the latency of the "1gbit, preempt" row, so that row describes the link more than QEMU.
The 10gbit limit was never reached. The cut runs overlapped one another, and the machine's other CPUs were not reserved.
