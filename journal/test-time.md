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
51 s installed packages, though the programs were already built ([each stage](../docs/reports/fresh-debian.md)).
Half of what is left is the scenarios.

## What we did not do
- **Run scenarios beside other stages, or more of them at once.** They judge rates and recovery times. The
  stage is bound by memory anyway: `in-flight-2000`, `storm-300`, `main-job` and `drain-rack` can't overlap.
- **Shorten faults, or run fewer seeds.** A long cut is there because TCP backs off with its length.
- **Build the sanitized agents less optimized.** They run timed tests too.
