# Sending only a page's changed blocks
*2027-01-10*

**The problem.** [The fitted Redis and memcached](fitted-guests.md) are split, though under a fifth of the blocks of each rewritten page have changed. The idea was to be kept if it halved such a guest's lost time, and cost the others nothing.

## The prototype
[The patch](experiments/changed-blocks.patch) changes only the agent, and `FERRY_CHANGED_BLOCKS=1` turns it on. The destination still has each stale copy, so its fetch carries a CRC of each of that copy's 16 blocks.
The source answers with the blocks whose CRCs differ. That serves the later passes, and the bulk that follows a hybrid handover. The source keeps nothing, so a lost answer leaves nothing stale.

**It is not safe.** Two blocks with one CRC would give a wrong page, so promise 2 needs a keyed digest of each patched page. Spin and the simulator know nothing of it, it trusts its peer's lengths, and it suits only dense model guests.

## What it gains
Each guest ran with and without it, in the three rounds of [the last series](when-to-hand-over.md#the-last-series). The machine's host took ten, five and one of its cores in those. Every guest's memory was right.

| guest | lost, s | with blocks | whole, of three | with blocks | sent over the data, third round | with blocks |
| --- | --- | --- | --- | --- | --- | --- |
| redis | 0.83, 0.27, 0.32 | 0.22, 0.10, 0.21 | 0 | 2 | 1.9 | 1.2 |
| memcached | 0.29, 0.25, 0.31 | 0.093, 0.073, 0.28 | 0 | 3 | 2.8 | 1.2 |
| postgres | 0.165, 0.054, 0.066 | 0.077, 0.047, 0.053 | 3 | 3 | 1.2 | 1.1 |
| postgres-spills | 0.89, 0.33, 0.32 | 0.67, 0.39, 0.42 | 0 | 0 | 1.9 | 1.6 |
| jvm | 10.0, 6.7, 6.9 | 9.4, 6.9, 6.5 | 0 | 0 | 1.7 | 1.7 |
| three-quarters, which writes whole pages | 2.07, 1.12, 0.082 | 0.17, 0.097, 0.103 | 1 | 2 | 2.1 | 2.1 |

The last row can gain nothing, so its first two pairs show how far a disturbed round can mislead. The model also understates the changed blocks, by up to 30%.

- **The two stores go whole,** and their jobs take a quarter to a half less time. By the medians memcached loses a third as much, and Redis two thirds. In the quietest round neither halved.
- **Tracking is what is left.** In that round it cost them 0.16 and 0.20 s, where it had cost 0.04 and 0.05. They now make several protected passes, in which each write is a fault.
- **postgres-spills loses more** in two rounds of three. Its passes gain for longer, it pays 0.3 s for their faults, and it is split all the same.
- **The agents take more CPU** where it gains nothing: a tenth more for the jvm, and two fifths more for three-quarters, in the third round.

## The verdict
It is not merged, since it costs other guests something and halves a loss only at times. Before another try, the rule for a handover should count a protected pass's real faults, and the destination should stop sending CRCs that save little.
