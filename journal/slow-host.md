# A slow log, a hung disk, a full tmpfs

*2027-01-04* The options that were not chosen were only argued.

**The problem.** When the reader of an agent's log stopped reading, every incoming guest froze: the
page threads wrote their own log lines. And a tmpfs that was full for a moment left a guest unmovable
until its agent restarted. We then went through all that a page or a resume can wait for.

| who waited | for what | now |
| --- | --- | --- |
| every thread | the log's pipe, and the logger's lock | a queue of 1 MiB and a thread; lines beyond that are dropped and counted |
| every new lane, so every resume | the thread that accepted lanes also served `/metrics`, which waits for the host's thread, which waited for the disk | lanes are accepted on a thread that does nothing else |
| a restarted agent, before it adopted any guest | reading the outcomes and the patch level | it waits a second, and takes the outcomes when they come |
| the host's thread: reports, orders, reopening a kept image | saving an outcome | saved in the run folder at once, and on the disk by another thread |
| any thread | its own code, if the kernel had evicted it or never loaded it | locked in memory, and the unit forbids swap |
| the survey of an image | reading a hole allocates it; on a full tmpfs that is a bus error, and the image counted as damaged for good | holes are never read; damage is repaired at the next offer if the file is whole |
| the guest itself, which died | touching a hole of its own on a full tmpfs | a dense image is given all of its memory at the start |

Each row but the fifth has a test in [test_slow_host.py](../tests/integration/test_slow_host.py) that fails on d9a3d6e.
The disk is hung with a FUSE mount whose server never answers.

**Not chosen.** A non-blocking write from the page thread would lose no line at a kill, but a regular
file on a hung disk ignores `O_NONBLOCK`. spdlog's asynchronous logger can drop lines too, but can't
be flushed with a time limit, which a failed check needs; the rest of it we didn't use, so it went.

**Left.** Starting a guest's program reads the disk, on the host's thread. If that hangs, the host stops
reporting, but its moves go on and resume. An agent can't start without its own program and keys.
