"""`ferry keys revoke` exits with 0 and revokes nothing, if the key's earlier line in revoked.txt was commented out.

Breaks P78 and P40. With `control` the line is deleted instead.

Cause: revoke_host (programs/cli/setup/fleet_folder.cc) searched the file's whole text, and the controllers skip comments.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    must_ferry(fleet, f"keys revoke {FOLDER} r0h0")
    lines = [] if CONTROL else credentials.REVOKED_KEYS.read_text().splitlines()
    credentials.REVOKED_KEYS.write_text("".join(f"# {line}\n" for line in lines))
    said = must_ferry(fleet, f"keys revoke {FOLDER} r0h0").splitlines()[0]
    reload(fleet)
    if not within(30, lambda: not fleet.get("hosts/r0h0")["reachable"]):
        return f"r0h0 is still heard 30 s after its revocation, which said: {said}"


main(check)
