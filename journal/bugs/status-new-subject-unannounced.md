# status-new-subject-unannounced: a second lost guest was never paged if the first was deleted at that moment

**Fixed.**

**How it showed.** `ferry status` listed the second guest, but no `concern` event named it.

**Found by.** A tester of the clients and connectors.

**Cause.** A concern was announced again only if its count had risen since the last look.

**Fix.** It is also announced if it names a subject that it did not name before. A concern names 20 subjects at most. Beyond those, one that takes another's place within a second still shows only in its own event.

**Test.** `concern_changes_its_subject_unannounced` failed in the one run without the fix, and passed 5 runs of 5 with it.

**Cost.** A concern whose subjects keep changing gives more events, up to one a second.

**Review.** A tester had one lost guest take another's place, and that was announced.
