# flipped-tag-empties-a-record: one flipped bit got round a record's seal

**Fixed.**

**How it showed.** A bit flipped in etcd's own encoding of a record, in the tag before its value. etcd then read the value as empty. A confirmed job got 404, and neither the member, the controller nor `backup` saw any damage.

**Found by.** A tester who tried to break the fix of [B13](B13-damaged-disk-passes-for-sound.md).

**Cause.** An empty value has neither mark of a seal, so it passed for a value of 0.2.

**Fix.** 0.2 wrote no empty value, so one under a key of Ferry's is damage. So is a key that begins as a seal does, which another flip of that tag gives.

**Test.** `flipped_tag_empties_a_record`, in a store of three and with `alone`. Each failed before, and passed 5 runs of 5 after. `seal_test.cc` has the rule.

**Cost.** None.

**Review.** A tester ran it with a store of one, and read that 0.2 writes no empty value.
