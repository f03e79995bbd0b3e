"""`ferry keys revoke --undo` of one host also lifts another's revocation, if the comment on that line names the first host's key.

Breaks P78 and P40. With `control` the comment names no key.

Cause: restore_host (programs/cli/setup/fleet_folder.cc) drops every line that has the key anywhere, comments included.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    is_heard = lambda host: fleet.get(f"hosts/{host}")["reachable"]
    for host in ("r0h0", "r0h1"):
        must_ferry(fleet, f"keys revoke {FOLDER} {host}")
    first, second = credentials.REVOKED_KEYS.read_text().splitlines()[-2:]
    note = "" if CONTROL else f", stolen with {first.split()[0]}"
    credentials.REVOKED_KEYS.write_text(f"{first}\n{second}{note}\n")
    reload(fleet)
    until(lambda: not is_heard("r0h0") and not is_heard("r0h1"), "both to be shut out", 60)
    must_ferry(fleet, f"keys revoke --undo {FOLDER} r0h0")
    reload(fleet)
    until(lambda: is_heard("r0h0"), "r0h0 to be heard", 60)
    if within(10, lambda: is_heard("r0h1")):
        return "r0h1 is heard again, though only r0h0's revocation was undone"


main(check)
