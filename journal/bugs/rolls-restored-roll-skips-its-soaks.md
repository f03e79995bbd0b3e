# rolls-restored-roll-skips-its-soaks: a restored roll soaked no host that was patched after its backup

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** The next host was patched 1 s into a soak of 600 s, or while the canary was still down.

**Cause.** A host that was found with the level counted as patched before the roll, and a silent one as untouched.

**Fix.** A host that has gained the level since it joined soaks. After a restore, a host counts as down and unproven until it is heard or skipped.

**Cost.** A silent host can hold up a restored roll, whose `reason` names it.

**Test.** `restored_roll_skips_its_soaks`, and `Soaks.ARestoredRollSoaksTheCanaryThatItsBackupKnowsNothingOf`.
