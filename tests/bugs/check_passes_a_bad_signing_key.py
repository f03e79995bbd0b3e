"""ferry-check-config passes a controller's files, and the controller then can't start with them.

    empty  (default) a failed copy has left issuer-key.pem empty
    stale  issuer-*.pem are of an authority that ca.pem does not have, as after a rotation
    port   metrics-listen names the API's own port

Breaks Q41 and P154. With `control` the files are sound.
Cause: check_controller (check_config/main.cc) leaves out HostKeys::load_certificates, and no parser compares the ports.
"""

import json
import shutil
import subprocess
import sys

from admitted_rig import CONTROL
from fleet import main, within

from tests.lab import sandbox, system


def check():
    system.run("ip", "link", "set", "lo", "up")
    keys, others = sandbox.ROOT / "fleet", sandbox.ROOT / "others"
    for folder in (keys, others):
        members = ["--controller=c1=127.0.0.1", "--store=s1=127.0.0.1"]
        system.run(system.program("ferry"), "init", folder, *members)
    (keys / "hosts.txt").write_text("h1 r1\n")
    own = keys / "controllers/c1"
    settings = {"tls-dir": own, "tokens": keys / "tokens", "hosts-file": keys / "hosts.txt"}
    settings |= {"store": "127.0.0.1:2379", "listen": "127.0.0.1:7400"}
    settings |= {"api-listen": "127.0.0.1:7443"}
    if CONTROL:
        pass
    elif "port" in sys.argv:
        settings["metrics-listen"] = settings["api-listen"]
    elif "stale" in sys.argv:
        for file in (others / "controllers/c1").glob("issuer-*"):
            shutil.copy(file, own)
    else:
        (own / "issuer-key.pem").write_text("")
    lines = [f"{key} = {json.dumps(str(value))}\n" for key, value in settings.items()]
    (config := keys / "controller.toml").write_text("".join(lines))
    if subprocess.run([system.program("ferry-check-config"), keys]).returncode != 0:
        assert not CONTROL
        return None
    command = [system.program("ferry-controller"), "--config", config]
    process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    if within(5, lambda: process.poll() is not None):
        said = " ".join(process.stderr.read().split())
        return f"the check passed, and the controller then exits with {process.returncode}: {said}"


main(check)
