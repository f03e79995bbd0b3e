"""A roll with `--max-hosts-down 1` has two hosts down, after a host is retried in a cell whose turn has passed.

Breaks controller.md (a job's cells together keep within its ceilings).
Cause: the next cell had taken over the first one's share, and the first used it again as soon as it had work.
"""

from fleet import *

RUNNING, MENDED, GATE = (sandbox.ROOT / name for name in ("running", "mended", "gate"))


def check():
    RUNNING.mkdir()
    patch = f"""
        test $1 = r0h1 && exit 0
        test $1 = r0h0 && ! test -e {MENDED} && exit 1
        touch {RUNNING}/$1
        until test -e {GATE}; do sleep 0.05; done"""
    fleet = Fleet(racks_per_cell=1, flags={"patch-command": shell_script("patch", patch)})
    fleet.start()
    roll = {"hosts": ["all"], "canary_hosts": 0, "soak_s": 0, "max_failed_hosts": 1}
    path = "jobs/" + fleet.post("jobs", kind="rolling", max_hosts_down=1, **roll)["id"]
    down = lambda: sorted(os.listdir(RUNNING))
    until(down, "the second cell's turn", 60)
    MENDED.touch()
    fleet.post("hosts/r0h0/retry")
    if within(6, lambda: len(down()) > 1):
        return f"with --max-hosts-down 1, the roll is patching {down()}"
    GATE.touch()
    until(lambda: fleet.get(path)["state"] == "completed", "the roll to complete", 60)
    assert "r0h0" in down()


main(check)
