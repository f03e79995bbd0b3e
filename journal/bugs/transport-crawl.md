# transport-crawl: after an outage, moves can stay slow if their round trips vary

**Open.** After an outage or a thin spell, moves on a path whose round trip varies by several milliseconds, or on hosts that are short of CPU, can stay near 1 Mbit/s each for 10 s or more. They do resume in time, and finish.

**How it showed.** `storm-thinnest` failed in both modes in one run of the small scenarios, while the machine was losing about 40% of its CPU to its host. All ten moves of one host
sent 0.8 to 1.1 Mbit/s for 10 s after the link was mended, where the lab demands 1.25. `storm-giants` and `storm-thin-resets` had [crawled before](../test-time.md#scenarios-that-starve-their-neighbours), on a starved machine.

**Cause.** Not proved. It comes on demand with a round trip of 8 to 15 ms, or on two busy cores. The rate is about that of one packet
in each round trip, which suggests that the pacer takes the delay for a queue, and yields to it.

Two runs with a round trip of 8 ms and 3.5 ms of jitter, and a log of every round on four hosts of each, showed two things that add up.
- The pacer yielded in 96% of rounds or more, with next to no loss, and stayed near 300 kB/s for each move. It saw a queue of 5 to 7 ms and tolerated 4.0, which is its target's upper bound. So its slack never grew.
  By the code, a host with ten slow moves grows it by 2% in a round, has about ten rounds a second, and keeps an eighth of it on each beat.
- The ration outlived the mend by about 4 s on six hosts, and by 8.2 s on two. Just those two were reported as crawling. It lasts 4 s from the last loss that it hears of, so a loss that is heard of late may be the reason.

**What was tried.** We first blamed [an attempt at B46](B46-thin-link.md), and undid it, but the crawl is there without it. [An earlier fix](../storms-short-of-cpu.md) made it rarer. No new fix has been tried yet.

**Test.** `moves_crawl_after_a_thin_spell` is expected to fail. The three scenarios above are expected to fail only if crawls are all that the lab reports; any other violation still fails them.

**Cost.** None.
