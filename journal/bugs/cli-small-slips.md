# cli-small-slips: the command took impossible dates, windows and waits

**Fixed.** Found by an independent check of the command, by a model.

**How it shows.** The 31st of February was the 3rd of March. `job change` took a window that closed before it opened. A vast `--timeout` gave up at once. `events --host` lacked the moves to that host. A full disk ended the command with SIGABRT.

**Cause.** `timegm` corrects a date, the change lacked a new job's check, the wait overflowed, a move's event named only its source, and nothing caught a failed print.

**Fix.** One `parse_time` refuses such a date, also as a token's last day. One `check_window` serves both requests, but a change may still close a window at once: the first draft refused that too, and a test that halts a job so failed. `from_seconds` saturates. The event has a `destination`. A failed print is an error.

**Tests.** `small_slips_of_the_client`, in five forms.

**Cost.** None.
