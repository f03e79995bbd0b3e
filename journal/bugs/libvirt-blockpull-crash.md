# libvirt-blockpull-crash: Ferry's questions could crash a QEMU whose `virsh blockpull` was ending

**Fixed.**

**Found by.** A tester of the earlier fixes for libvirt. Its cause showed only once [another bug](libvirt-waiting-command.md) was fixed.

**How it showed.** A `blockpull` that had waited out a handover ended QEMU with a segmentation fault. It needs no move: any pull could meet the same question.

**Cause.** `ferry-qemu` sent `query-named-block-nodes` every second. QEMU 7.2 crashes if that meets the end of a pull. A plain QEMU that was asked without a pause crashed in 10 pulls of 10, and in none of 10 each with `query-block` or `query-block-jobs`.

**Fix.** That question is not asked while QEMU has a block job, and otherwise only at an offer or after a drive has changed. A pull would now have to begin and end between two questions that follow each other at once.

**Test.** `command_waits_out_a_handover pull` failed 3 runs of 3 with only the other bug fixed.

**Cost.** None. A file that a job opens is noted when the job has ended.

**Review.** A tester read it, and found no gap.
