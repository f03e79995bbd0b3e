# libvirt-long-cut-leaves-a-tpm: a destination kept a TPM's state if its source was unheard for a minute

**Fixed.**

**Found by.** An independent check of the late fixes, by a model.

**How it showed.** A copy refused its Load and died, while its source's agent was down for 65 s. The move was then aborted, and the destination kept the guest's secrets for good.

**Cause.** The copy's keeper may erase them only once the source has taken the VM back. It waited 60 s for that, and then gave up.

**Fix.** It waits for as long as the agent keeps the move's control block, and the 60 s begin only then.

**Test.** `long_cut_leaves_a_tpm_behind` failed before the fix.

**Cost.** None.
