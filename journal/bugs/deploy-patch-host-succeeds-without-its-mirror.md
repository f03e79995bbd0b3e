# deploy-patch-host-succeeds-without-its-mirror: the example `patch-host` succeeded with nothing upgraded

**Fixed.**

**Found by.** An independent check of the store and the examples, by a model.

**Cause.** `apt-get update` exits with 0 when it can't reach its mirror.

**Fix.** It is given `--error-on=any`, and the upgrade is tried again until that works or the patch's time is up.

**Test.** `patch_host_succeeds_without_its_mirror` failed before the fix.

**Cost.** An operator who has copied the example must copy it again.
