# cli-leading-zero-is-octal: a number with a leading zero was read as octal

**Fixed.**

**Found by.** A reviewer, by reading. Its developer then showed it on real processes.

**How it showed.** `ferry roll --soak-s 0600` asked for a soak of 384 s, `ferry vm create --memory 020` made a guest of 16 MiB, and an agent's `--memory-mib 0400` gave it 256.

**Cause.** The parser of arguments reads integers as C does.

**Fix.** `ferry`, the agent and the controller drop an integer's leading zeros first.

**Test.** `slips_of_the_pen_change_a_command octal` failed without the fix, and passed 5 runs of 5 with it.

**Cost.** Whoever meant octal now gets decimal.

**Review.** On real processes, `09`, `00`, `+010` and `-01` were read in decimal, and a patch level of `007` kept its zeros. A number with a space before its zero, as in `' 010'`, was still read as octal. That is fixed too, and the test has a check for it, which failed without the fix.
