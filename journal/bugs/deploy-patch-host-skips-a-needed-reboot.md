# deploy-patch-host-skips-a-needed-reboot: `patch-host` said that no reboot was pending after new microcode, or a kernel with the same release

**Fixed.**

**Found by.** Two independent checks of the operator's tools, by models.

**Cause.** It compared only the kernel's release with the newest one installed.

**Fix.** It also reboots if a file in `/boot` has changed since the boot, or `/run/reboot-required` exists. Debian's microcode packages rewrite the initramfs. It goes by the time of the inode's change, since dpkg keeps the date of a build. That holds in a second run too, and for what another program installed.

**Test.** `patch_host_skips_a_needed_reboot`, whose three forms failed before the fix. Two older tests got a stand-in for `find`, so that they don't read this machine's `/boot`.

**Cost.** Any upgrade that rewrites the initramfs now takes a reboot.
