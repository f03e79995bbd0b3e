# config-check-reads-as-root: an upgrade's check passed a file that only root could read, and the service could not start again

**Fixed.**

**Found by.** An independent check of the operator's tools, by a model.

**Cause.** `ferry-check-config` read each file with its caller's rights, and the package calls it as root.

**Fix.** For `/etc/ferry` it reads each service's files as that service's user. It stays root if a drop-in may change the service's rights, since a false refusal would bar the upgrade. `libvirt.conf` is one, and it lets the agent read any file.

**Test.** `check_passes_a_file_that_its_service_cannot_read` failed before the fix.

**Cost.** None.
