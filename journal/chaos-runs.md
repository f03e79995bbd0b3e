# Earlier runs of chaos and of the fuzzers

*2027-01-08*

[The page on chaos](../tests/lab/chaos/README.md#runs) has the latest runs.

| commit | seed | minutes | verified | faults | truly lost | slowest resume | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `3d6c364` | 3 | 60 | 53,236 | 4,762 | 606 | 2.6 s | passed |
| `bca51cd` | 4 | 60 | 54,865 | 4,674 | 618 | 2.8 s | passed |
| `9d567e3` | 5 | 60 | 58,335 | 4,733 | 734 | 4.1 s | [passed](../docs/reports/chaos/9d567e3.json) |
| `28294ec` | 7 | 12 | 12,303 | 943 | 159 | 1.7 s | passed |
| `4b4527e` | 13 | 50 | 31,635 | 5,311 | 469 | 43 s; see below | [**failed**](../docs/reports/chaos/4b4527e.json) |

Each had a VM of 8 cores to itself. In the hour at `bca51cd`, descriptors were flat, and memory levelled off: from the
third quarter to the last, an agent's median grew by 0.2 MiB at most, and the controller's from 53.4 to 53.8 MiB.
Judging takes two to five minutes.

**Both long runs at `4b4527e` failed, each on one finding.** The second is fixed, since deletions are now remembered.

- In the run of model guests, a reset hit a hybrid move during its pre-copy. The logs show it resuming in 0.02 s and then being cancelled,
  0.28 s after it began, while its guest ran on at the source. The lab's view of the kernel probably missed so short a life, and took
  evidence from 43 s later. The run's other 4,722 resumes were within the limit.
- With `--linux` and seed 12, 2,022 moves were verified in 52 minutes through 5,525 faults, with no error at any client and one warning in a
  kernel's log. The slowest resume took 5.8 s ([report](../docs/reports/chaos/linux-4b4527e.json)). One guest was truly lost when its destination lost power, and was deleted. Ten seconds after that, its
  source's agent restarted with an old disk and reported the move again, so **Ferry listed the deleted guest as lost once more**. The lab
  counted that as a false loss of the next guest of that name, which had yet to be created.

Those two runs had a later fix to the lab's names for its packet traps. A run of a whole hour, with seed 11, had to be given up unjudged in its last minutes.

[The journal](chaos-and-fuzzing.md#runs-with-no-kept-report) has two runs that left no report: one
that failed and found a bug, and an hour in which the lab itself crashed before its verdict.

## The fuzzers
The first
run failed twice: on [an overflow](bugs-found.md) in the leader, and on a probe of a host that
the fleet's test rig didn't have. Both were mended before the others. In a later one, the `http`
fuzzer's own `connect` failed; it now tries again if it was interrupted or out of ports.
