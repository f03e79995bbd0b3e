"""A command that waits is started while no controller answers, and exits with 3, though cli.md says that it outlasts any outage.

With `control` the controller is up.
Cause: each of these commands put a first question with no more patience than any other command has.
"""

from admitted_rig import CONTROL
from fleet import Fleet, main


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2)
    fleet.start()
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"])["id"]
    start = (lambda: None) if CONTROL else fleet.controllers["c0"].crash()
    lines = f"job watch {job} --timeout 90", "host safe-to-reboot r0h0 --wait --timeout 90"
    waits = [fleet.ferry("--retry-for 1 " + line, wait=False) for line in lines]
    follower = fleet.ferry("--retry-for 1 events --follow --kind job", wait=False)
    first_words = [command.stdout.readline() for command in (*waits, follower)]
    start()
    codes = [command.wait() for command in waits]
    has_followed = any(job in line and "completed" in line for line in follower.stdout)
    follower.kill()
    if codes != [0, 0] or not has_followed:
        return f"the waits exited with {codes}, and the events came: {has_followed}. {first_words}"


main(check)
