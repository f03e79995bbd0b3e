# jobs-host-patched-keeps-its-level: a host that was marked as patched kept its old level

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** After `ferry host patched` the roll completed with every host at the old level and no reason. A bad patch was then not held against its hosts.

**Cause.** Only a patch command's word had an agent adopt the level in its file.

**Fix.** An operator's word does too. If the file lacks the level, the roll's reason names the host, and a later roll remembers which roll patched it.

**Test.** `host_patched_keeps_the_old_level` in tests/bugs, and `by_hand_test.cc`.

**Cost.** None.
