"""A host's key puts a line in `ferry hosts --state safe_to_reboot` that names another host, which has guests.

The liar calls itself safe, and its patch level holds a newline and the rest of a row. Escape sequences pass too, in
any text that a host reports, so it can also rewrite the operator's screen. Only an honest agent cleans these texts.

Breaks: security.md:4 (guests are protected against any one host); console.cc:8 takes this very care for a guest's console.
Cause: the leader takes reports' texts as they come (observer.cc:193, views.cc:226), and the CLI prints them so (json.cc:46).
"""

from stolen_key import *


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    fleet.boot("vm", "r0h0")
    thief = FalseHost.in_place_of(fleet, "r0h1")
    row = "r0h0  r0    safe_to_reboot  0       0 B   512 MiB  0   0    unpatched"
    thief.claims = {
        "cordoned": True,
        "safe_to_reboot": True,
        "patch_level": f"unpatched\n{row}\x1b[K",
    }
    time.sleep(2)
    listing = fleet.ferry("hosts --state safe_to_reboot").text
    if "r0h0" in [line.split()[0] for line in listing.splitlines()] or "\x1b" in listing:
        return (
            f"r0h0 runs {fleet.processes_on('r0h0')}, and is listed as safe to reboot: {listing!r}"
        )


main(check)
