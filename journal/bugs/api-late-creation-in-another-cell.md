# api-late-creation-in-another-cell: a delayed creation made a guest that had since been made in another cell, and deleted

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** The late request got 201, and the guest ran (P102).

**Cause.** Each cell knew only of the requests that it had handled, but a name belongs to no cell.

**Fix.** A creation first asks every other cell whether it would refuse the request as late, as a change of a job does.

**Test.** `late_creation_in_another_cell`.

**Cost.** Two more round trips for a creation in a fleet of several cells. An election in any cell makes a client repeat it.
