# status-completed-before-ran-twice: a move was called completed outright, before its source had been heard

**Fixed.** Found by a review of the documents' caveats, by a model.

**How it showed.** A move whose source had been resumed was `completed` until that source reported, and nothing in the answer said that it might change.

**Cause.** Only the source knows of a second run, but a move ends on either host's word.

**Fix.** Such a move has `source_unheard`, through elections too, and `ferry migration explain` says so. The after-move command does not wait: it has the same work to do after either end, and a source may never return.

**Test.** `Figures.ACompletedMoveSaysThatItsSourceHasYetToBeHeard`.

**Cost.** One more write for a move whose destination is the first to tell of its end.
