# controller-reboot-forgets-a-failed-patch: a reboot of a controller's machine hid a failed patch

**Fixed.** Found by an independent check of the control plane, by a model.

**How it showed.** A patch command failed while its controller or the store was down, and the machine rebooted. The command ran again, and the roll completed.

**Cause.** The only word of the failure was in `/dev/shm`.

**Fix.** The run writes it in `$STATE_DIRECTORY`, and syncs the file and the folder. A file that can't be read counts as a failure. A controller with no such folder still uses `/dev/shm`; the packaged unit has one.

**Test.** `controllers_reboot_forgets_a_failed_patch` in tests/bugs, in both forms.

**Cost.** A patch fails before it begins if that folder is full.
