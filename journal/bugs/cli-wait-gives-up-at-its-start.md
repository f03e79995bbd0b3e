# cli-wait-gives-up-at-its-start: a command that waits gave up if it was started in an outage

**Fixed.** Read in the code by an independent check of the clients, by a model.

**How it showed.** `ferry job watch`, `host safe-to-reboot --wait` and `events --follow` exited with 3 if no controller answered in their first 15 s. cli.md says that they outlast any outage.

**Cause.** Each began with an ordinary request, to tell a wrong name from a thing that is forgotten later.

**Fix.** That request is tried until `--timeout`, and the command says so once.

**Test.** `wait_gives_up_at_its_start` failed before.

**Cost.** With a wrong address and no `--timeout`, such a command now goes on trying.
