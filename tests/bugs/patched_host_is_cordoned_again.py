"""A roll whose patch needs no reboot leaves about a third of its hosts out of service, and says that it has completed. No fault is needed.

The patch command exits with 0, and the leader tells the host to reopen. When the host reports that it has, the leader often tells it to drain
again, and only then notes that the patch is done. Nothing reopens it after that, and `ferry status` asks for no attention. `ferry host patched`
ends the same way. The fleet is empty here; in a full one the roll loses the room that it needs. With `reboot` as an argument the patch reboots
each host, and all of them return.

Breaks runbook.md:16 and cli.md:12 (a roll patches each host "and takes it back"), and openapi.yaml:66.
Cause: orders.cc:26 orders DRAINING while the phase is still PATCHING and `reopening` has ended. jobs.cc:116 ends that phase only at the
next plan, which is at least 5 ms after the last (cell.cc:92) and longer in a large cell, and orders go out at every poll.
"""

from fleet import *

ASKED = sandbox.ROOT / "asked"


def check():
    ASKED.mkdir()
    command = (
        shell_script("patch", f"touch {ASKED}/$1; while test -e {ASKED}/$1; do sleep 0.05; done")
        if "reboot" in sys.argv
        else "true"
    )
    fleet = Fleet(hosts_per_rack=10, flags={"patch-command": command})
    fleet.start()

    def reboot_hosts():
        while True:
            for asked in ASKED.iterdir():
                boot = fleet.get(f"hosts/{asked.name}")["incarnation"]
                fleet.reboot(asked.name)
                until(lambda: fleet.get(f"hosts/{asked.name}")["incarnation"] != boot, "the reboot")
                asked.unlink()
            time.sleep(0.05)

    in_background(reboot_hosts)
    for _ in range(1 if "reboot" in sys.argv else 3):
        done = fleet.ferry("roll all --canary-hosts 0 --max-hosts-down 2 --timeout 120")
        assert done.returncode == 0, done.text
        out_of_service = lambda: [
            host for host in fleet.get("hosts")["items"] if host["state"] != "in_service"
        ]
        time.sleep(1)
        if not within(10, lambda: not out_of_service()):
            hosts, warned = out_of_service(), "Nothing needs attention" not in fleet.concerns()
            return f"`ferry roll all` exited with 0, and 10 s later {len(hosts)} of 20 hosts are {hosts[0]['state']}; `ferry status` warns: {warned}"


main(check)
