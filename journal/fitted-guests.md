# Model guests that are fitted to real programs
*2027-01-10*

**The problem.** The model guest replaced whole pages with random bytes, and the benchmarks' guests wrote slowly. One busy core of a real program changes 11,000 to 292,000 pages in a second, often only in part, and its memory compresses to under a half.

## The programs
Each server ran once, on one core of a shared Zen 5, with Debian's package descriptions for values. Only pages whose bytes changed were counted. The keys were then fitted by least squares, over gaps of 0.05 to 30 s.
A cell has the thousands of pages changed in that gap, and the % of their blocks of 256 bytes. The first figures are what the keys give by arithmetic, and the real program's are in brackets.

| [scenario](../scenarios/fitted) | load | 0.25 s | 1 s | 30 s | left by zstd 1, % |
| --- | --- | --- | --- | --- | --- |
| postgres | pgbench, 5,000/s | 4.9 (4.9); 57 (60) | 14.4 (11.3); 58 (58) | 159.1 (155.0); 66 (79) | 39 (36) |
| postgres-spills | 4,500/s, default buffers | 12.3 (10.8); 70 (72) | 36.7 (40.3); 75 (79) | 401.3 (390.5); 80 (84) | 39 (36) |
| redis | Zipf, half writes, 70,000/s | 16.5 (16.0); 14 (14) | 37.7 (38.0); 19 (18) | 260.9 (211.5); 25 (35) | 34 (32) |
| memcached | Zipf, a tenth writes, 90,000/s | 14.2 (14.4); 10 (10) | 38.3 (36.2); 12 (11) | 291.8 (276.9); 18 (24) | 34 (32) |
| jvm | a small service, with G1 | 88.4 (82.3); 79 (85) | 237.5 (292.1); 86 (91) | 423.9 (428.7); 96 (87) | 27 (24) |

The model understates the changed blocks after 30 s by up to 30%, which would flatter a design that sends only those.

## The choices
- **Phrases, and not a run of zeros,** make a page compressible. LZ4 passes zeros six or seven times as fast as real memory, and phrases about twice as fast.
- **Writes go round the page,** so its version says which write last covered each byte, and a replay needs no more state.
- **The version moves to the page's last block** only for a guest that writes parts. Every other guest keeps the bytes of 0.4, so that it can still move during an upgrade.

## What Ferry costs them
Each scenario has run once in hybrid mode, and every guest's memory was right. The machine had ten times more work than cores, so the figures say little: postgres lost 0.55 s, postgres-spills 1.2 s, redis 1.1 s, memcached 1.0 s and jvm 12 s. All were split.

**On quiet cores,** each ran in hybrid mode on seeds 86201 to 86203, by `python3 -m tests.lab run scenarios/fitted/NAME.json --seed N`. Each had six or eight cores of its own, beside other runs that kept about seven of the 32 busy. Every run held.

| guest | lost, s | split, s | job, s | sent, GiB |
| --- | --- | --- | --- | --- |
| postgres | 0.056, 0.056, 0.055 | went whole | 13.8 to 14.0 | 2.4 |
| postgres-spills | 0.30, 0.27, 0.41 | 0.32 to 0.47 | 22.1 to 23.6 | 3.8 to 4.1 |
| redis | 0.29, 0.29, 0.29 | 0.52 to 0.54 | 11.8 to 13.0 | 2.0 to 2.2 |
| memcached | 0.27, 0.23, 0.22 | 0.49 to 0.54 | 14.6 to 15.6 | 2.5 to 2.6 |
| jvm | 6.6, 6.5, 6.5 | 7.2 to 7.3 | 20.2 to 20.4 | 3.5 |

In the first seed's records, the passes of postgres-spills, redis and memcached end at 17,000 to 23,000 pages, which the link needs 0.4 to 0.5 s for. The jvm makes only its first pass, and waits for pages through nearly all of its split.
Post-copy was not run, and 3ba5b251 does not know these guests' keys.

With the same patterns and rates but whole pages, 3ba5b251 lost 0.05 to 0.08 s for postgres, 0.4 to 0.7 s for memcached, and 8.5 to 8.9 s for jvm, in two runs each on a busy machine.
The jvm's vCPU must make 410,000 writes a second. Check that it still does with phrases.

## The forecast's default
`rewritten_mib_per_s` was 9, fitted to the main job's model guests. Over 30 s, which is about a large guest's first pass, these programs and a build with g++ rewrite 20, 51, 28, 36, 56 and 18 MiB/s on one core. The default is now their median, 32.
It still errs low for short passes, since a second shows 44 to 1,141 MiB/s, and for a guest with many busy cores. The weekend's forecasts have not been made again with it.
