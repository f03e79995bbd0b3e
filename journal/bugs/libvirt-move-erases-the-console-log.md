# libvirt-move-erases-the-console-log: every move, even an aborted one, erased a VM's console log

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** A serial port wrote to a file on the shared storage, with libvirt's default of no `append`. Preparing a move emptied it.

**Cause.** The destination's copy is started as a new domain, and libvirt then truncates such files.

**Fix.** That copy is started with `append='on'` on each such file, and on each `<log>`. The definition stays as it was.

**Test.** `move_erases_the_console_log`. The tester's form of it failed 3 runs of 3 without the fix. It passed 5 runs of 5 with it.

**Cost.** The live XML of a VM that has moved says `append='on'`.

**Review.** A tester moved a VM three times on real processes, in both modes, with a serial file that said `append='off'` and a `<log>` on another port. Both files kept what they held, and the definition still said `off`, in two runs of two.
