"""A cordoned host's state file is damaged while its agent is down. The next agent starts in service, and takes guests.

`empty`: the host has no guest, and the next agent also claims a new boot, which a roll takes for a reboot.
"""
from fleet import *
from tests.integration.rigs.agents import Agents


def check():
    bed = Agents(link_mbit=0)
    if "empty" not in sys.argv:
        bed.boot(8)
    incarnation = bed.a.ask({"service": "CORDONED"})["incarnation"]
    assert bed.a.ask()["cordoned"]
    start = bed.a.crash("kept")
    (bed.a.run_dir / "host").write_bytes(b"\xff" * 64)
    start()
    report = until(bed.a.ask, "the agent", 30)
    if not report.get("cordoned"):
        return "a cordoned host came back in service"
    if report["incarnation"] != incarnation:
        return "a host that has not rebooted says that it has"


main(check)
