"""A host is skipped during a slow health check, and retried. That old check's success opens it after its second patch.

The second patch is bad, and every check that begins after it fails. With `control` the old check ends before the retry.

Breaks P68 of tests/promises/README.md. Cause: `Cell::handle_patched` takes the result of any attempt for the present one.
"""

from admitted_rig import *

PATCHES, CHECKS, GO = (sandbox.ROOT / name for name in ("patches", "checks", "go"))


def check():
    PATCHES.touch(), CHECKS.touch()
    health = (
        f"n=$(grep -c $1 {PATCHES}); echo $1 >>{CHECKS}\n"
        f"test $n = 1 || {{ sleep 3; exit 1; }}; until test -e {GO}; do sleep 0.1; done"
    )
    flags = {
        "patch-command": shell_script("patch", f"echo $1 >>{PATCHES}"),
        "health-command": shell_script("health", health),
    }
    fleet = Fleet(racks=1, hosts_per_rack=3, flags=flags)
    fleet.start()
    count = lambda file: file.read_text().split().count("r0h0")
    job = fleet.post(
        "jobs", kind="rolling", hosts=["r0h0", "r0h1"], soak_s=0, max_hosts_down=2, canary_hosts=0
    )
    until(lambda: len(CHECKS.read_text().split()) == 2, "the first checks", 60)
    fleet.post("hosts/r0h0/skip")
    if CONTROL:
        GO.touch()
        fleet.post(f"jobs/{job['id']}/pause")
        time.sleep(1)
    fleet.post("hosts/r0h0/retry")
    fleet.post(f"jobs/{job['id']}/resume")
    until(lambda: count(PATCHES) == 2, "the second patch", 60)
    time.sleep(1)
    GO.touch()
    time.sleep(8)
    if (state := fleet.get("hosts/r0h0")["state"]) == "in_service":
        job = fleet.get(f"jobs/{job['id']}")
        return f"the check of r0h0's second patch failed, and it is {state}, and its roll {job['state']} ({count(CHECKS)} checks ran)"


main(check)
