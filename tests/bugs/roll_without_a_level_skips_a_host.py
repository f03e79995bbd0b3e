"""A roll that names no level never runs its patch command on a host whose level has changed for another reason, and completes.

Breaks P87 ("only a patch command that was seen to exit with 0 counts") and controller.md ("If the job names no level, exit 0 alone means that the patch is done").

Scene: the roll flashes firmware, and the hosts' level is their kernel's release, as the shipped agent.toml suggests. While the first host is flashed,
the second, which is empty and waits for its turn, reboots into a newer kernel. With `control` it reboots into the same one.

Cause: `shows_patch` (jobs/jobs.cc) takes any change of level for the patch if the job names none, and `advance_unpatched` then adopts a waiting host.
"""

from admitted_rig import *


def check():
    flashed, go = sandbox.ROOT / "flashed", sandbox.ROOT / "go"
    command = shell_script("patch", f"echo $1 >>{flashed}; until [ -e {go} ]; do sleep 0.1; done")
    fleet = Fleet(racks=1, hosts_per_rack=3, flags={"patch-command": command})
    fleet.start()
    roll = fleet.ferry("roll all --soak-s 1 --timeout 60", wait=False)
    first = until(lambda: flashed.exists() and flashed.read_text().split(), "the first patch", 30)
    other = min(set(fleet.hosts) - set(first))
    boot = fleet.get(f"hosts/{other}")["incarnation"]
    fleet.reboot(other, level=None if CONTROL else "newer-kernel")
    until(lambda: fleet.get(f"hosts/{other}")["incarnation"] != boot, "its return", 30)
    time.sleep(1)
    go.touch()
    said = roll.communicate()[0]
    say(said, flashed.read_text())
    if roll.returncode == 0 and other not in flashed.read_text().split():
        return f"'ferry roll all' exited with 0, and never ran the patch command for {other}"
    assert roll.returncode == 0, said


main(check)
