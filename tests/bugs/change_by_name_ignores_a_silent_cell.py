"""A guest is changed by its name while a cell that may have its namesake can't answer.

The hosts of cell1 are cut off, so each new leader of it waits two seconds for them before it answers.
A change that names a guest of cell0 must get 503 meanwhile.

Promise: a destructive command resolves a name in every cell, and refuses if a cell is silent.
"""

from fleet import *


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    fleet.boot("web", "r0h0")
    fleet.fault("cut", "r1")

    def attempt():
        """Only counts if cell1 was silent both before and after."""
        fleet.controllers["c0"].restart()
        silent = lambda: [
            cell["available"] for cell in fleet.call("GET", "/v1/status")[1].get("cells", [])
        ] == [True, False]
        if not within(3, silent):
            return None
        status = fleet.call("POST", "/v1/vms/web/labels", {"set": ["a=1"]})[0]
        return silent() and [status]

    [status] = until(attempt, "a moment at which only cell1 is silent", 120)
    if status is not None:
        return f"while cell1 could not answer, a change by name got {status}"


main(check)
