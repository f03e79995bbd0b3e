# files-unreadable-counts-as-absent: four more places took an unreadable file for an absent one, or did not sync

**Fixed.** Found by an audit of the code, by a model.

**How it showed.** An agent removed an outcome, and a rotation left a controller its old key (P107, P78). [The audit](../unreadable-files.md) has all four.

**Cause.** A failed read gave an empty text.

**Fix.** Each keeps the file, or fails.

**Test.** `unreadable_file_counts_as_absent`, in two forms.

**Cost.** None.
