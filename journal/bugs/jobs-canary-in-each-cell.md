# jobs-canary-in-each-cell: a roll patched a host in every cell while its first canary soaked

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A roll of one host in each of three cells flashed them all within seconds, with a soak of 600 s (P70, P86).

**Cause.** A cell's part is through once its last host is patched, and the other cells did not wait for a part that was through.

**Fix.** They wait while its canary soaks, or waits for guests that are in flight. They do not wait for a part that has given up on its guests while its canary has none.

**Test.** `each_cell_patches_its_canary_at_once` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** If the canaries have no guests, such a roll soaks in one cell after another.

**Review.** A developer who did not write the fix tried to break it, only by reading. It held, also for a canary that fails in its soak.
