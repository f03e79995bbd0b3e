# K21: a killed `ferry-qemu` left an adopted VM's original paused

**Fixed.**

**Found by.** A check from outside, which read the code of version 0.2.

**How it showed.** It was admitted in the documents of 0.2, and never reproduced.

**Cause.** `ferry vm adopt` had `ferry-qemu` stop the original VM, and only that process would have resumed it.

**Fix.** It no longer applies, because `ferry vm adopt` is gone. With `ferry vm enrol`, Ferry never stops the original. libvirt's own migration does, and resumes it if the destination's QEMU ends first.

**Test.** `enrolment_by_postcopy_destroys_the_vm` has a migration fail at Ferry's end, and sees the original run on. No test kills `ferry-qemu` at that point.

**Cost.** None.

**Review.** On real processes, a tester killed the destination's `ferry-qemu` before an enrolment's migration, twice during it, and four times just after libvirt had stopped the original. Each time the migration failed, and the original ran on. Once the migration had ended, such a kill ended the VM.
