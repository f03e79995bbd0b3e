# no-landlock-fails-open: on a kernel without Landlock, model guests ran unconfined

**Fixed.** Found by a model that read the documents, which admitted it.

**How it showed.** With `landlock_create_ruleset` made to fail, the agent started a model guest as usual. Had that escaped its own filter, it could have read the host's key and the other guests' memory.

**Cause.** `make_confinement` took a missing guard for one that was not needed.

**Fix.** The agent refuses to create or take a model guest there, and says why. `--unconfined-guests` allows it, and the lab sets that on such a kernel. Real VMs are confined by libvirt, and are not affected.

**Test.** `test_no_model_guest_starts_without_landlock_unless_that_is_allowed`. It injects the failure, and no kernel without Landlock was run.

**Cost.** Such a host needs the setting after an upgrade. Its running guests are left alone.
