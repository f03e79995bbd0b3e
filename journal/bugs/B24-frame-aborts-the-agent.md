# B24: one frame out of turn aborted a destination's agent

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A source sent a state that would not load, left a fetch unanswered, waited for the refusal, and sent `Again`. The destination's agent failed a check and died, which paused every move of that host.

**Cause.** `Again` was turned away only while final pages were being pulled, and that is over once the destination has refused.

**Fix.** `Again` is a bad frame unless the pass is really done. We then read every other check that lies behind a frame. None could be reached, but a source could make one list in the ledger grow without end, so that list now has a bound.

The fuzzer of lanes had missed it because its guests never refused, no frame was ever withheld, and a forged message seldom parsed. It now starts anywhere in a move, and has refusals, failed installs, verdicts, withheld frames and well-formed messages of every kind on any lane.

**Test.** `source_frame_aborts_destination_agent` ended the agent with SIGABRT before the fix, and passed 5 runs after it. The new fuzzer ran 80,000 inputs on the fixed code without a failure, but with the fixes taken out it did not find either abort in 30,000. So the unit test `OutOfTurn` sends every kind of message at every step of a move, after each of several mishaps. It aborts without either fix.

**Cost.** None.

**Review.** A second reader read the fix, and found nothing. Reading the fix of B41 showed a new twin: on a long path a bulk lane was listened to before its hello, and a `Welcome` there failed a check. Such a frame is now a bad one, and `destination_channel_test.cc` has the case.
