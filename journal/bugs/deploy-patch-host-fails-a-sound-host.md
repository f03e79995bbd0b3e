# deploy-patch-host-fails-a-sound-host: the example `patch-host` failed a host for which it had only to wait

**Fixed.**

**Found by.** Reading the script.

**Cause.** dpkg and apt-get fail at once if another program has their lock. And the reboot's step is tried again if its connection breaks, and then found libvirt stopped, so it took the host for one that may run domains.

**Fix.** The upgrade is tried again while the lock is taken, and looks for VMs each time. apt's own wait for the lock would not. The reboot's step does nothing on a host that is stopping.

**Test.** `patch_host_fails_a_sound_host` failed before the fix with `dpkg`, `apt` and `stopping`. systemd is a stand-in there.

**Cost.** None.
