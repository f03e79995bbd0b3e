# status-shown-shutdown-becomes-a-loss: a VM that was shown as `shut_down` became `lost` when its host rebooted

**Fixed.** Found by the test of [restores](libvirt-saved-vm-cannot-be-restored.md), in 2 runs of 12.

**How it showed.** A VM was saved, and shown as `shut_down`. Its host then lost power, and the VM was `lost`, so `ferry enrol` would not take it back once it had been restored.

**Cause.** A host reports a shutdown first as the guest's condition, and only later as an outcome. The leader showed the first, but remembered only the second.

**Fix.** It remembers the condition of a whole guest too. A shutdown that [no leader has heard of](status-unrecorded-shutdown-is-called-a-loss.md) is still called a loss.

**Test.** `RealVms.AShutdownThatHasBeenShownOutlastsItsHostsPowerCut`, and `saved_vm_cannot_be_restored reboot`.
