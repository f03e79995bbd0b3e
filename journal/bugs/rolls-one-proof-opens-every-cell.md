# rolls-one-proof-opens-every-cell: one proven host let a host of every cell be patched

**Fixed.** Found by an independent check of the operator's tools, by a model.

**How it showed.** In a roll of six cells, six hosts were patched at once as soon as the canary had passed. P86 allows two.

**Cause.** Each cell allowed itself `canary_hosts` once any cell had a proof.

**Fix.** A cell lends some of the places that it has earned, and holds those back ([places.h](../../src/core/fleet/jobs/places.h)). A leader of 0.4 lends nothing, so its proof opens the other cells as before. `ferry plan` adds the rounds that this takes.

**Cost.** The cells at work about triple with each round of a patch and a soak: 2, 6, 18, 54. So the last of 25 cells begins three rounds later than it did.

**Test.** `one_proof_opens_every_cell`, and `CellsOfARoll.EachProvenHostLetsTwoBeUnprovenInTheWholeFleet`, with and without elections.
