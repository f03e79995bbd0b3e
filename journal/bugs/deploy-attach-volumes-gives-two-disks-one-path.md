# deploy-attach-volumes-gives-two-disks-one-path: the example `attach-volumes` could give two disks one path

**Fixed.**

**Found by.** An independent check of the store and the examples, by a model.

**Cause.** It replaced one path after another in the same text. It also split a volume's name at its spaces, and took a failed `pool-info` for an inactive pool.

**Fix.** Each new path is marked until all are in place, names are read by their column, and that failure ends the command.

**Test.** `attach_volumes_gives_two_disks_one_path` failed before the fix.

**Cost.** An operator who has copied the example must copy it again.
