# api-create-denies-a-start: `ferry vm create` said that a guest did not start, though it had

**Fixed.**

**Found by.** The check of the promises (P40, seed 38111).

**How it showed.** Bad firmware froze a guest 0.3 s after its start, while the controllers were down. The command exited with 1 and said that it did not start. The guest later ran on.

**Cause.** The command took every state but `running` and `migrating` for a failure to start.

**Fix.** It says which state the guest is in. It exits with 1 only if the guest has failed, is lost, has shut down or was deleted, and with 5 if it may yet run. `ferry vm enrol` no longer calls a guest enrolled that was deleted meanwhile; that was found by reading, and has no test.

**Test.** `create_denies_that_a_hung_guest_started`, in three forms. Each failed in its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** Scripts can get 5 where they got 1.

**Review.** A tester read the change, ran nothing, and found no fault.
