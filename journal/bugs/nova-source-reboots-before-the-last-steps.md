# nova-source-reboots-before-the-last-steps: a roll could reboot a source before Nova had finished its migrations

**Fixed.** Found by reading, by a model.

**How it would show.** Nova's source activates the VM's ports on the destination, and has its record changed, only after the move. A host was safe to reboot as soon as it was empty, so those steps could wait for a whole patch. The guide asked the patch command to wait.

**Fix.** An empty host does not become safe while its folder `reboot-holds` has a file. The driver puts one there before it approves a move, so before the host can be empty, and removes it after Nova's last step. It does so for libvirt's own migrations too.
A hold outlasts a crash of `nova-compute`, whose next run finishes the migration. The host's reason names the file, so an operator can remove one whose owner is gone for good.
An independent check, by a model, left a hold for good in a roll. Nothing was patched, but the job said only "canary patching", and `ferry host safe-to-reboot` gave no reason. Both now name the file.

| design | why not |
| --- | --- |
| the orchestrator confirms each move to the leader | That must be stored, and outlast elections and restores. And "safe" is the host's own word, which its gauge gives with no leader |
| a hold as one of the host's blockers | A roll takes a blocked host's turn away, and calls its guests unmovable |
| a socket that dies with its holder | A crash of `nova-compute` would end the hold just when it is needed |

**Cost.** A roll waits for as long as `nova-compute` is down with a migration unfinished. An agent of 0.4 overlooks holds.

**Test.** `source_is_safe_before_its_orchestrator_is_done`, a unit test of the host, and one of the driver's `Holds`.
