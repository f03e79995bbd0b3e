# api-exit-4-after-a-change: `ferry` exited with 4, "nothing changed", from commands that had changed something

**Fixed.**

**How it showed.** The answer to `host retry` or `job resume` was lost, and the repeat was refused because the first copy had been carried out. `evacuate` also exited with 4 when its token was withdrawn while it followed its own job.

**Found by.** A tester of the clients and connectors.

**Cause.** Every 4xx became exit code 4, whatever had been sent before.

**Fix.** A refusal gives exit code 3 if an earlier copy was sent and got no answer or a 5xx. That includes a copy that libcurl repeats by itself. A 400 still gives 4, as every copy gets it. A job is asked for once more instead, since its key shows whether a copy got in. Once a change has been accepted, nothing ends the command with 2 or 4.

**Test.** `exit_4_after_a_change`, with `retry`, `resume` and `token`. All five cases failed in the one run without the fix, and passed 5 runs of 5 with it.

**Cost.** A change that is refused just after an election may exit with 3 although nothing changed. Running it again gives 4.

**Review.** A tester saw plain refusals still give 4. Identical requests at the same time may give 3.
