# Judging a resume without believing the agent

*2027-01-04*

**The problem.** `resume_s` came from the agents' own logs, and nothing limited `unblock_s`. The mutant `frozen-after-heal` installs pages after a heal but wakes no vCPU for 15 s. The lab of `d9a3d6e`
passes it, with a resume of 0.14 s. Today's lab says 15.0 s, for both figures.

## What can be seen from outside
| evidence | good for | blind to |
| --- | --- | --- |
| a wait in the guest's record ends | the exact moment | idle guests, and pre-copy |
| the guest's mapped pages (`/proc/PID/statm`) | one migration, idle or not | pre-copy, which maps nothing |
| bytes received on lanes (`sock_diag`) | pre-copy | which of a pair's migrations got them, and whether they were installed |
| the image's allocated blocks | | dense images, which are allocated before the first page |
| the image's contents | every case | nothing, but it reads a cache line of each page, and fills a sparse image's holes |

The lab uses the first three, and the end of a guest's process for a move that finishes or is given up.
The last two were argued, not built.

**Sampling is too coarse to time a resume.** At 5% of a core, the lab looked every 0.09 s in a chaos
run and every 0.33 s in storm-300, whose resumes take about that long. So the agent's logged moment stands
if it falls within a stretch in which the kernel saw progress, and otherwise the next evidence counts. An
agent can gain one such stretch by lying, and never more than 2 s.

## What it found
On a busy machine, the evidence agreed with the log in all 300 resumes of storm-300, and in 75 of 76 in
a minute of chaos. The other had been counted 0.38 s early: the log showed the last bytes of a channel
that the source had already given up.

`unblock_s` had three holes of its own. It left out a vCPU that never ran again. It dropped a sample when the
path broke again, even more than 10 s later. And it sees only vCPUs that were blocked at the heal, so a
separate check now fails any stop or wait of over 10 s on a whole path.

**A wrong guess.** The first form of the mutant stopped asking for pages. The old lab caught that as a
crawl, so it proved nothing about the new checks.
