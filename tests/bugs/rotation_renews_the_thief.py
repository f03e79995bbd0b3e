"""The rotation that security.md prescribes for a stolen issuer-key.pem gives the thief a certificate of the new authority.

Breaks security.md: a stolen key has no power once the step `retire` is installed (P112).

Scene, as security.md says: issuer-key.pem is first deleted on the controller and in the fleet's folder. After each step the controller's folder is installed, with `*.pem`.
Every host gets a new key after `switch`. Meanwhile a thief, who has signed a key of their own as a host that is away, keeps an agent running.

Cause: each step wrote issuer-key.pem into each controller's folder again.
"""

import shutil

from admitted_rig import *
from stolen_key import copy_keys, reload_controllers


def forge(stolen, name):
    folder = sandbox.ROOT / "thief"
    request = system.run(system.program("ferry"), "keys", "request", folder, name)
    (folder / "csr").write_text(request)
    (folder / "uses").write_text("extendedKeyUsage=serverAuth,clientAuth\n")
    issuer = ["-CA", stolen / "issuer-cert.pem", "-CAkey", stolen / "issuer-key.pem"]
    made = system.run(
        *("openssl", "x509", "-req", "-in", folder / "csr", *issuer),
        *("-days", 800, "-set_serial", 7, "-extfile", folder / "uses"),
    )
    (folder / "cert.pem").write_text(made + (stolen / "issuer-cert.pem").read_text())
    shutil.copy(stolen / "ca.pem", folder)
    return folder


def check():
    fleet = Fleet(racks=1)
    controller, honest, thief = fleet.controllers["c0"], *fleet.hosts.values()
    for machine in (controller, honest):
        machine.flags["tls-dir"] = shutil.copytree(machine.flags["tls-dir"], machine.folder / "tls")
    thief.flags["tls-dir"] = forge(copy_keys("controllers", "c0"), thief.name)
    installed = controller.flags["tls-dir"]
    fleet.start()
    fleet.boot("db", honest.name)

    prepared = credentials.tls_dir("controllers", "c0")
    for folder in (installed, prepared):
        (folder / "issuer-key.pem").unlink()
    reload_controllers(fleet)
    for step in ("trust", "switch", "retire"):
        rotate = f"keys rotate {credentials.FOLDER} {step}"
        if not within(3, lambda: fleet.ferry(rotate).returncode == 0):
            assert fleet.ferry(rotate + " --force").returncode == 0  # only the thief lags
        fleet.api.read_authority()
        controller.stop_store()
        controller.boot()
        for file in prepared.glob("*.pem"):
            shutil.copy(file, installed)
        reload_controllers(fleet)
        if step == "switch":
            credentials.certify_hosts(fleet.hosts, new_keys=True)
            for file in credentials.tls_dir("hosts", honest.name).glob("*.pem"):
                shutil.copy(file, honest.flags["tls-dir"])
            honest.restart()
        until(lambda: fleet.get("hosts/r0h0")["reachable"], "the honest host", 60)
        time.sleep(3)
    if fleet.ferry("evacuate r0h0 --timeout 8").returncode == 0:
        return (
            f"after the whole rotation, the thief's agent was sent {fleet.processes_on(thief.name)}"
        )


main(check)
