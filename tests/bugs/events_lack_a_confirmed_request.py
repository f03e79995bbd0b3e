"""One controller has acknowledged a request and shown its audit entry. A later read at another controller lacks that entry.

Nothing marks the answer as old. Breaks P15 ("every later answer from every controller") and P37.
With `control` both reads go to one controller.
"""

from fleet import Fleet, main
from promise_scenes import CONTROL, must_ferry


def check():
    fleet = Fleet(racks=1, controllers=3)
    fleet.start()
    at = lambda name, line: must_ferry(
        fleet, f"--controller {fleet.controllers[name].place.address} {line}"
    )
    for attempt in range(1, 61):
        reason = f"reason-{attempt}-"
        at("c0", f"host cordon r0h0 --reason {reason}")
        if reason in at("c0", "events --kind audit"):
            if reason not in at("c0" if CONTROL else "c1", "events --kind audit"):
                return f"at try {attempt}, c0 confirmed a cordon and listed its audit entry, and c1 then did not list it"


main(check)
