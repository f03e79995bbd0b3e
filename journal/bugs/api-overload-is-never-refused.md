# api-overload-is-never-refused: under overload, changes time out and are carried out anyway

**Fixed.** 0.4.0 has it too.

**How it shows.** With 768 clients that waited 10 s each, 11 creations a second were confirmed. Another 2,286 timed out, all of those were made, and none got 503.

**Cause.** Every creation queued for one thread's blocking commits. Nothing bounded that queue, or noticed that a client had gone.

**Fix.** [Batches, and a bound on the changes under way](../changes-a-second.md). The rest are refused before they begin.

At first a role was checked only after the line, so an operator's deletion could get `busy` in place of 403. A check of the promises found that (P75), and such a request now skips the line.

**Test.** `overload_is_never_refused`, also with `gone`; `test_cli_busy.py`; and the tests named `Admitting`. `names_race_under_a_failing_store` guards the batches.
