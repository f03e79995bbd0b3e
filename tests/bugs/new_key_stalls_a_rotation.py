"""A host that was given a new key, and reloaded, is never renewed in the next rotation, so the step `retire` is refused.

Breaks security.md, Rotating the authority: "Hosts take the change from their leaders".

Scene: a host gets a new key and certificate, and its agent is reloaded. Then the authority is rotated. With `control` the agent is restarted instead.

Cause: the link outlasts the reload, and HostKeys::check_session (controller/services/host_keys.cc) renews the certificate that the link was opened with.
"""

import shutil
import signal

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks=1, controllers=3)
    for host in fleet.hosts.values():
        host.flags["tls-dir"] = shutil.copytree(host.flags["tls-dir"], host.folder / "tls")
    fleet.start()
    credentials.certify_hosts([host.name], new_keys=True)
    shutil.copytree(
        credentials.tls_dir("hosts", host.name), host.flags["tls-dir"], dirs_exist_ok=True
    )
    host.restart() if CONTROL else host.process.send_signal(signal.SIGHUP)
    rotate = lambda step: fleet.ferry(f"keys rotate {credentials.FOLDER} {step}")
    for step in ("trust", "switch"):
        until(lambda: rotate(step).returncode == 0, step, 60)
        fleet.api.read_authority()
        for member in fleet.controllers.values():
            until(lambda: member.store_status() == "whole", "every member to vote", 60)
            member.stop_store()
            member.boot()
        reload_controllers(fleet)
    if not within(20, lambda: rotate("retire").returncode == 0):
        return rotate("retire").text.strip()


main(check)
