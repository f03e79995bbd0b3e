# cli-revoke-trusts-a-comment: `ferry keys revoke` took a comment for a revocation

**Fixed.**

**Found by.** A tester.

**How it showed.** A revocation had been undone by hand, with a `#` before its line. A second `ferry keys revoke` of that host added no key and exited with 0, and the key worked on (P78, P40).

**Cause.** The command looked for the key in the file's whole text, whereas the controllers skip comments.

**Fix.** It skips them too.

**Test.** `revoke_trusts_a_comment` failed its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** None.

**Review.** A tester left the key in an indented comment with no final newline, and revoked the host twice, in one run. The key was added once, on a line of its own, and the host was no longer heard. `--undo` brought it back.
A second tester put the key straight after a `#`, in the comment on another host's line, and straight before a `#`. Each time the host was shut out, and `--undo` brought it back.
But `--undo` still searched the comments: it dropped the other host's line too, and that host was heard again, in 3 runs of 3. With no key in that comment, it stayed revoked.
