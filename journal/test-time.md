# Making `./dev test` shorter without weakening it

On 32 cores the whole suite took 1,120 s in CI, and more scenarios were coming. Most of its tests run real
processes against a clock, so the obvious cure, running everything at once, would buy time with flakiness.
The rule we took: **work that no clock watches may fight over the cores; timed work keeps cores of its own.**
`52fb76b` is the change, and its parent has the order that lost. The parts were timed once each, on a
machine that was doing other work.

| stage | before | now |
| --- | --- | --- |
| four builds (the release one is 865 core-seconds) and the model check | in turn, each ending on one or two busy cores | side by side |
| tests of whole fleets, 470 s in all | dealt out by file: 185 s, of which one file took 165 s | dealt out by test, to one worker for every 6 cores, not 8 |
| the browser's test, 70 s on about one core | alone | beside the fleets |
| scenarios | longest first, so the machine had to be drained for a wide one at the end | widest first |

The old order of scenarios had a worse fault than its length: it could spend the budget before reaching
`in-flight-2000`, which was then skipped. A large machine now has time for all of them.

**The result,** at `bca51cd`, with seven more scenarios and the audit's drills added: 950 s on a busy machine, of which
51 s installed packages, though the programs were already built.
Half of what is left is the scenarios.

## What we did not do
- **Run scenarios beside other stages, or more of them at once.** They judge rates and recovery times. The
  stage is bound by memory anyway: `in-flight-2000`, `storm-300`, `main-job` and `drain-rack` can't overlap.
- **Shorten faults, or run fewer seeds.** A long cut is there because TCP backs off with its length.
- **Build the sanitized agents less optimized.** They run timed tests too.

## The second round
Version 0.2's suite took 1,072 s on 32 cores, of which 611 s were scenarios and 191 s the `parallel` tests.

**Scenarios.** One of them seemed to wait 430 s for its turn, but that was only pytest reporting the results in another order than they ran.
The stage was bound by reserved cores: every scenario took at least four. Sampling 37 of them showed that those with little memory use 0.2 to 1.7 cores on average.
We replayed the scheduler on those durations, with estimates for the largest eleven, each varied by up to 20%:

| order | a small scenario reserves | the stage, s |
| --- | --- | --- |
| widest first, as before (611 s when really run) | 4 cores | 646 |
| those over a quarter of the machine first, and then the longest | 2 | 593 |
| those over 8 cores first, and then the longest | 2 | 618 |
| **by share of the machine × time** | 2 | **577** |

**The `parallel` tests** spent their last 47 s on a tenth of the tests, so the slow files now start first.

**Two cores** needed about an hour ([each stage](../docs/reports/fresh-debian.md)). They now skip the tests marked `long`, and most scenarios, which gives 48 minutes.

| also considered | why not |
| --- | --- |
| a precompiled header | it saved 22% on a sample of 14 files, or two minutes, and needs special cases for ccache and clang-tidy |
| compiling unit tests with `-O0` | it saved 14 and 32% on two files, which is under a minute in all |
| a third test worker on two cores | the tests are timed, and it would add load beside them |

What is left is 20 minutes of `parallel` tests, two at a time, and 12 of compiling. Running a part of the 72 cases of `phases: kill` would save two minutes.
