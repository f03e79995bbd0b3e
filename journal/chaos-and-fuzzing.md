# Chaos and fuzzing

*2027-01-04*

**Every migration verified, cheaply.** A replay costs a process and holds the guest still, and a guest
may have moved on before it starts. But a wrong page stays wrong, or spoils a digest, so any later replay
vouches for every earlier move. Guests are replayed on arrival anyway: a fault may destroy one at any
moment, and it would take its unverified moves with it. In the first long run 5,958 of 5,960 were verified.

**Leaks hide behind crashes.** A program that is killed every minute never shows one, so a few hosts and
one controller are never killed. In the first long run the agents stayed between 20 and 23 MiB, but the
controller went from 23 to 79 MiB in 15 minutes. That passed the check, by under 1 MiB. Its events and
ended migrations are bounded, but would have filled for half an hour, which looks just like a leak. So the
bounds became options, and chaos sets them low; the check's limits are as they were.

**Wrong guesses.**
- New guests were all created in one rack. Guests never leave their cell, so the other cell emptied, and
  the rate fell from 13 moves a second to 4, on a crowded machine. Each cell now replaces its own.
- The checker took it that a hang always ends its channel, and timed one of 0.4 s to the migration's
  end. That was wrong, and it is how the pacer's collapse was found ([bugs-found.md](bugs-found.md)). The
  pacer was mended first, and the same seed run under the unchanged check. The check now takes a page
  installed after the hang's end, if neither side gave that channel up.

**Bending, not only mutating.** Protobuf's parser turns away nearly all random bytes, and what passes
has no ticket and no fetch's id. So the fuzzers of the two cores run a true exchange, and change one
field of one message by reflection. That is a hundred times slower for each input, and more, so the
total number of inputs says little about them: the reports give each fuzzer's own.

## Runs with no kept report
- `68827a2`, seed 1, 15 minutes: 5,958 migrations verified through 1,105 faults, and 206 guests truly lost.
  It **failed**, with a resume of 11.4 s: [the pacer had collapsed](bugs-found.md) after a short hang.
- `a6ff4da`, seed 2, meant for an hour: 38,520 replays had passed through 4,276 faults when, after 57 minutes,
  the lab crashed as it killed a guest that had just ended. That is fixed, but the run was never judged.

The run at `248aee1` (17 minutes, passed) was judged before the checker learned that a short hang need not
end a channel. Judged again, its slowest resume is 7.7 s and not 9.8, and the next 3.5 s. The lab itself
stood still for seconds during the slowest, so it was probably starved of CPU.
