# passes-hung-receiver: a guest was stopped for 5 s, for a waiting process that had hung long before

**Fixed.**

**How it showed.** The destination's process hung in the middle of a pre-copy. The source stopped the guest and committed, and got it back only when the load was overdue.

**Cause.** `Ready` spoke only for the destination's agent.

**Fix.** In hybrid mode, the destination has its process answer a `Query` before each `Ready`, except the one that ends a residue. An answer holds for 100 ms. After 5 s of silence it refuses the guest.
No message changed. In the Spin model a `Ready` may already come at any later step, and so may a refusal.

**Test.** `guest_is_stopped_for_a_hung_receiver`, `Passes.EndWithNoStopIfTheWaitingGuestHasHung` and one in `supervisor_test.cc`.

**What is left.** A process that hangs in the last moments still costs 5 s. So does one whose guest is handed over in mid-pass, with no `Ready`, and one that waits for a pure post-copy.

**On a quiet machine.** A guest of 1 GiB moved over 1 Gbit/s, and its waiting process hung for 50 s. It lost 3.6, 5.7 and 4.9 ms, against 5.02, 5.02 and 5.03 s under `3ba5b251`, in turn, with seeds 7311 to 7313.
The job still took 24.2 s (24.4 before), and sent 2.1 GiB as before. The three seeds ran side by side, beside six other small scenarios.
