# hosts-safe-in-mid-patch: a host was called safe to reboot while its patch command ran

**Fixed.**

**Found by.** A tester of rolls.

**How it showed.** A roll was cancelled in mid-patch, and its host was then evacuated. `ferry host safe-to-reboot` said yes while the command still ran. It also did after a restore of a backup from before the roll.

**Cause.** Only the host's roll held that answer back, and the command can outlive the roll. With that fixed, `restore` still failed 2 runs of 5: a controller forgot its own lock if the store was replaced within 0.5 s of its writing the key.

**Fix.** While a patch's lock is held for a host, the API does not call it safe, and shows it as `patching`. A new leader answers for a safe host only once it has read the locks. A controller remembers a lock from the moment that it takes it. The status's counts, the filter by state and the agent's own gauge did not know of the lock until [a later fix](fleet-gauge-safe-in-mid-patch.md).

**Test.** `host_is_called_safe_in_mid_patch`, alone and with `restore`.

**Cost.** Such a host is called safe only once the leader has seen the lock go. A new leader may answer 503 for a moment longer.

**Review.** A tester repeated both scenes, and also read the list of hosts and the agent's metrics. The command and the list did not call the host safe. But the agent's gauge `safe_to_reboot` was 1 while the patch command ran, in two runs of two, both after the evacuation and after the restore. It stayed 0 if nobody evacuated the host. Only the API's answers heed the locks, so this fix does not cover the gauge.
