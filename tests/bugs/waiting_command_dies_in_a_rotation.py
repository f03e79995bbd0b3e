"""A command that waits for a job gives up when the authority is rotated, though its ca.pem has the new one.

Breaks P40: "A command that waits outlasts any outage".

Scene: `ferry roll` waits for its job. The steps `trust` and `switch` are taken and installed, as security.md says, and the
controller is then restarted, as in an upgrade. With `control` the command is started after `trust`.
"""

from fleet import main, until, within
from promise_scenes import FOLDER, KeyedFleet
from tool_scenes import CONTROL


def rotate(fleet, step):
    until(lambda: fleet.ferry(f"keys rotate {FOLDER} {step}").returncode == 0, step, 60)
    fleet.api.read_authority()
    fleet.controllers["c0"].stop_store()
    fleet.controllers["c0"].boot()
    fleet.install("c0")


def check():
    fleet = KeyedFleet(racks=1, hosts_per_rack=1)
    fleet.start()
    if CONTROL:
        rotate(fleet, "trust")
    command = fleet.ferry("roll all --soak-s 1", wait=False)
    until(lambda: fleet.get("hosts/r0h0")["safe_to_reboot"], "the host's turn", 30)
    assert command.poll() is None, command.stdout.read()
    for step in ["switch"] if CONTROL else ["trust", "switch"]:
        rotate(fleet, step)
    fleet.controllers["c0"].restart()
    until(lambda: fleet.ferry("jobs").returncode == 0, "a new command to work", 30)
    fleet.reboot("r0h0", "new")
    until(lambda: fleet.get("jobs")["items"][0]["state"] == "completed", "the roll's end", 30)
    if not within(15, lambda: command.poll() is not None):
        command.kill()
    if command.wait() != 0:
        last = command.stdout.read().splitlines()[-1]
        return f"the roll completed, but its command exited with {command.returncode}: {last}"


if __name__ == "__main__":
    main(check)
