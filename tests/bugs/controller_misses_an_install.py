"""A controller that was down while a change was installed keeps a removed token, or gives every host a retired authority back, and nothing says so.

Breaks P75, a removed token stops working; security.md, after `retire` "nobody trusts the old authority any more"; P89 and P91, controllers whose
files differ are a concern.

Scene: c2's machine is off while the operator installs the step `retire` (or, with `token`, a list of tokens without one) on the others. It comes back with its old files.
`ferry status` says that nothing needs attention. The removed admin's token works there. When it leads, it has each host trust the retired authority again.
"""

import shutil
import signal

from fleet import *
from tests.lab.fleet.api import Api


def check():
    fleet = Fleet(controllers=3, racks=1)
    controllers = c0, c1, c2 = list(fleet.controllers.values())
    folder = credentials.FOLDER
    ferry = lambda *words: system.run(system.program("ferry"), *words)
    secret = ferry("keys", "token", folder, "leaver", "--role", "admin").split()[-1]
    own = sandbox.ROOT / "c2-files"

    def install_on_c2():
        shutil.copytree(credentials.tls_dir("controllers", "c2"), own, dirs_exist_ok=True)
        shutil.copy(credentials.TOKENS, own)

    for step in ("trust", "switch"):
        ferry("keys", "rotate", folder, step, "--force")
    install_on_c2()
    c2.flags |= {"tls-dir": own, "tokens": own / "tokens"}
    fleet.api = Api(controllers, fleet.records)  # it reads the authority once
    fleet.start()
    until(lambda: c0.store_status() == "whole", "every member to vote", 60)

    power_on = c2.power_off()
    if "token" in sys.argv:
        lines = credentials.TOKENS.read_text().splitlines(keepends=True)
        credentials.TOKENS.write_text("".join(line for line in lines if secret not in line))
    else:
        ferry("keys", "rotate", folder, "retire", "--force")
    for controller in (c0, c1):
        controller.process.send_signal(signal.SIGHUP)
    trusted = lambda: (credentials.tls_dir("hosts", "r0h0") / "ca.pem").read_text().count("BEGIN")
    if "token" not in sys.argv:
        until(lambda: trusted() == 1, "r0h0 to retire the old authority", 60)
    power_on()
    until(lambda: c0.store_status() == "whole", "every member to vote", 60)
    is_shown = lambda: any(
        concern["kind"] == "files_differ" for concern in fleet.get("status")["concerns"]
    )
    if not within(30, is_shown):
        return "c2 has other files than the rest, and the status does not say so"
    if "token" in sys.argv:
        return None
    c0.crash(), c1.crash()
    until(lambda: fleet.leader() == "c2", "c2 to lead", 60)
    until(lambda: fleet.get("hosts/r0h0")["reachable"], "r0h0 to report to c2", 60)
    if within(5, lambda: trusted() == 2):
        return "once c2 led, r0h0 trusted the retired authority again"


main(check)
