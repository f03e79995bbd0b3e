# cli-undo-lifts-another-revocation: `ferry keys revoke --undo` lifted a second host's revocation

**Fixed.**

**Found by.** A tester of [its sibling](cli-revoke-trusts-a-comment.md).

**How it showed.** A hand-written comment on one revoked key's line named another host's key. Undoing that host's revocation removed both lines and exited with 0, so a revoked key worked again (P78, P40).

**Cause.** `restore_host` looked for the key in the whole line.

**Fix.** It looks only at what comes before the `#`.

**Test.** `undo_lifts_another_revocation` failed its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A tester only read the change, and found no fault.
