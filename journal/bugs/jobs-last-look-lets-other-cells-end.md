# jobs-last-look-lets-other-cells-end: a job's other cells ended while one waited for word of a guest

**Fixed.** Found by an independent check of overlapping jobs, by a model.

**How it shows.** A moved guest died in a cell whose part had ended, while the job was still shown as running. It ended as `completed`.

**Cause.** The waiting part told the others that it was through.

**Fix.** It keeps them while a moved guest is out of sight or sick, and while it is paused or has a move in flight.

**Tests.** `last_look_lets_other_cells_end`, in two forms.
