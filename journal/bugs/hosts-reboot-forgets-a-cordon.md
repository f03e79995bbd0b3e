# hosts-reboot-forgets-a-cordon: a host that rebooted while the store was down forgot its cordon

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** A host with a guest was cordoned, or evacuated, after a backup. It crashed before that backup was restored, and was then in service and took guests (P45, P46).

**Cause.** The date of a cordon went to the host's disk only once the host was empty. Until then it was in the run folder, which a reboot clears.

**Fix.** The agent keeps that date in the file `cordon` of its data folder until it is opened, and reports it after a reboot too. A leader whose record is older cordons the host again, even if the host is not cordoned just then.

**What it does not cover.** The agent does not wait for that write, so a host that loses power within moments of its cordon may still forget it.

**Test.** `rebooted_host_forgets_its_cordon`, with and without `evacuate`, failed in the tester's 3 runs of 3 without the fix, and passed 5 runs of 5 with it. With `uncordon`, a cordon that was lifted must not come back.

**Cost.** One more synced write for each cordon, evacuation and uncordon. A host whose disk comes back old may be cordoned again after a restore, and says why.

**Review.** A tester found that the fix had caused a small bug. A host that was uncordoned while it was off booted with the date and no cordon, so it was never told to open, and a later restore cordoned it again. An uncordon now lasts until the host reports neither. `lifted_cordon_returns_after_a_restore` failed in the tester's 3 runs of 3 before that, and passed 5 runs of 5 after.

**Review.** The tester then tried six hosts at once, on real processes. Two cordons outlasted two reboots and a restore, and an evacuation outlasted one of each. No cordon came back that had been lifted while its host was off, with or without a restart of the controller, or after a reboot.
