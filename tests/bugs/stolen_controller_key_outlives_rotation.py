"""After the whole rotation that security.md prescribes for a stolen controller key, that key still deletes guests.

There are two ways, and each deletes one running guest here:
- `switch` signs the same key again. The new certificate is public, since the API shows it to any caller, so the thief
  fetches it, and calls afresh.
- A connection that was open before the rotation is never looked at again, so even new keys don't end it.

Breaks: security.md:58 ("A controller's key can't be revoked... Rotate the authority instead") and :67.
Cause: fleet_folder.cc:156 keeps every member's key; fleet_port.cc:57 checks a controller only at its handshake.
NEW_KEYS=1 adds `ferry init --renew` after `switch`, which closes the first way only.
"""

import re

from stolen_key import *


def field(number, content):
    return bytes([number << 3 | 2, len(content)]) + content


def deletes(fleet, link, name):
    """Sends Question{cell, command{delete_vm}} of controller.proto."""
    link.send(field(2, b"cell0") + field(13, field(7, fleet.get(f"vms/{name}")["uid"].encode())))
    return within(5, lambda: name not in fleet.processes_on("r0h0"))


def shown_certificates(controller):
    command = [
        "openssl",
        "s_client",
        "-showcerts",
        "-connect",
        f"{controller.place.address}:{API_PORT}",
    ]
    said = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True).stdout
    return "".join(re.findall(r"-----BEGIN CERT.*?END CERTIFICATE-----\n", said, re.DOTALL))


def rotate(fleet, step):
    began, controller = time.time(), fleet.controllers["c0"]
    # It is refused until every member has been seen to take the step before.
    until(lambda: fleet.ferry(f"keys rotate {credentials.FOLDER} {step}").returncode == 0, step, 60)
    if step == "switch" and os.environ.get("NEW_KEYS"):
        renewal = ["--renew", f"--controller=c0={controller.place.address}"]
        system.run(system.program("ferry"), "init", credentials.FOLDER, *renewal)
    fleet.api.read_authority()
    controller.stop_store()
    controller.boot()
    reload_controllers(fleet)
    for host in fleet.hosts:
        fleet.feed.wait("keys_installed", host=host, since=began)
    until(lambda: fleet.leader() and not fleet.get("status")["concerns"], "every host to catch up")


def check():
    fleet = Fleet(racks=1)
    for host in fleet.hosts.values():
        host.flags["tls-dir"] = shutil.copytree(host.flags["tls-dir"], host.folder / "tls")
    fleet.start()
    fleet.boot("first", "r0h0")
    fleet.boot("second", "r0h0")
    controller, stolen = fleet.controllers["c0"], copy_keys("controllers", "c0")
    early_link = Link(controller, stolen)
    for step in ("trust", "switch", "retire"):
        rotate(fleet, step)
    assert not deletes(fleet, Link(controller, stolen), "first"), "the old certificate still works"

    ways = []
    (stolen / "cert.pem").write_text(shown_certificates(controller))
    with contextlib.suppress(ssl.SSLError):  # the certificate is for another key
        if deletes(fleet, Link(controller, stolen), "first"):
            ways.append("with the new certificate, which the API showed it")
    if deletes(fleet, early_link, "second"):
        ways.append("over a connection from before the rotation")
    if ways:
        return f"after trust, switch and retire, the stolen key deleted a running guest {', and another '.join(ways)}"


main(check)
