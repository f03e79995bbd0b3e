"""/dev/shm fills up while a patch runs, and the patch fails while its controller is down. It is run again, and the roll goes on.

With `already` the folder is full from the start, so the patch must not begin.

Breaks P69 of tests/promises/README.md. Cause: a run wrote the file that tells of its failure only once it had failed.
"""

from store_scenes import *

RUNS, GO, ENDED = (sandbox.ROOT / name for name in ("runs", "go", "ended"))


def fill():
    with contextlib.suppress(OSError):
        Path("/dev/shm/filler").write_bytes(bytes(2 << 20))
    assert os.statvfs("/dev/shm").f_bavail == 0


def check():
    system.mount("tmpfs", "/dev/shm", "size=1m")
    RUNS.touch()
    patch = shell_script(
        "patch",
        f"echo $1 >>{RUNS}; until test -e {GO}; do sleep 0.05; done\n"
        f"test -e {ENDED} || {{ touch {ENDED}; exit 3; }}",
    )
    plane, leader, _ = cell_of_agents(3, "--patch-command", patch)
    runs = lambda: RUNS.read_text().split()
    if "already" in sys.argv:
        fill()
    roll = {"kind": "rolling", "hosts": ["all"], "canary_hosts": 0, "soak_s": 0}
    api = plane.client(leader)
    path = "/v1/jobs/" + api.insist("POST", "/v1/jobs", roll | {"max_hosts_down": 1})["id"]
    until(lambda: runs() or api.get(path)["halted"], "the first patch, or a halt", 60)
    if "already" in sys.argv:
        if runs():
            return "a patch began, though nothing could have told of its failure"
        assert "/dev/shm" in api.get(path)["reason"]
        return None

    (starter,) = (c for c in plane.addresses if "patch_started" in plane.log(c).read_text())
    api = plane.client(next(name for name in plane.addresses if name != starter))
    plane.kill(starter)
    fill()
    GO.touch()
    until(ENDED.exists, "the failure", 60)
    plane.start_controllers(starter)
    until(lambda: api.get(path)["halted"] or len(runs()) > 1, "a halt or another run", 60)
    if len(runs()) > 1:
        return f"the patch of h0 had failed, and the roll went on with {runs()[1:]}"
    assert "h0 (its patch command failed: it exited with 3" in api.get(path)["reason"]


main(check)
