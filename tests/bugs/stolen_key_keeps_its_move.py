"""A destination's key is revoked in mid-move, and the host resumes under a new one. The source then still gives pages to the old key.

The old key's holder is played by that host's own agent, which has the move's ticket. Breaks P78.
"""

import shutil

from admitted_rig import HeldFleet
from fleet import main, until, within
from stolen_key import copy_keys, revoke

from tests.lab.fleet import credentials


def check():
    fleet = HeldFleet(["postcopy"])
    fleet.start()
    source, destination = fleet.hosts["r0h0"], fleet.hosts["r1h0"]
    fleet.boot("vm", source.name, 8)
    fleet.move("vm", destination.name, mode="postcopy")
    resumes = lambda: len(fleet.feed.find("reconciled", destination=destination.name))
    is_heard = lambda: fleet.get(f"hosts/{destination.name}")["reachable"]

    stolen = copy_keys("hosts", destination.name)
    revoke(fleet, destination.name)
    fleet.feed.wait("keys_revoked", timeout_s=30, host=source.name)
    until(lambda: not is_heard(), "the key to be refused", 30)
    credentials.certify_hosts([destination.name], new_keys=True)
    before = resumes()
    destination.restart()
    until(lambda: is_heard() and resumes() > before, "a resume under the new key", 60)

    start = destination.crash()
    shutil.copytree(stolen, credentials.tls_dir("hosts", destination.name), dirs_exist_ok=True)
    before = resumes()
    start()
    if within(30, lambda: resumes() > before):
        return "the revoked key resumed the move, after its host had done so with a new one"


main(check)
