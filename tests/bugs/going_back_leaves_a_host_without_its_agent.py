"""agent.toml has only keys that 0.3 knows, and one list is written over several lines. The package goes back to 0.3 in mid-move.

Nothing refuses that. The agent of 0.3 exits with 2, after which its unit does not restart it, and a split guest stays blocked. Breaks Q37 and P154.
Cause: 0.4 reads all of TOML and 0.3 does not, and deploy/package/prerm looks only at the guests.
With `control` the list is on one line. Only prerm and the older preinst are run, on a folder in the sandbox.
"""

import os
import shutil
import subprocess

from fleet import Fleet, main, until, within
from packaged import CONTROL, OLD, restart

from tests.integration.rigs.previous_release import COMMIT
from tests.lab import sandbox, system
from tests.lab.fleet import credentials


def check():
    fleet = Fleet(hold=["postcopy"], racks=1, hosts_per_rack=2)
    held, host, root = [], fleet.hosts["r0h1"], sandbox.ROOT / "root"
    fleet.holds.on_hold = lambda hold: hold.release() if held else held.append(hold)
    (file := root / "etc/ferry/agent.toml").parent.mkdir(parents=True)
    labels = '["pool=general", "disk=ssd"]' if CONTROL else '[\n  "pool=general",\n  "disk=ssd",\n]'
    keys = credentials.tls_dir("hosts", host.name)
    file.write_text(
        f'tls-dir = "{keys}"\nlisten = "{host.lane_address}"\nmemory-mib = 512\nlabels = {labels}\n'
    )
    host.flags |= {"config": file, "labels": None}
    fleet.start()
    fleet.boot("db", "r0h0")
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"])["id"]
    until(lambda: held, "db to be split", 60)

    (root / "run").mkdir()
    (root / "run/ferry").symlink_to(host.run_dir)
    shutil.copy("deploy/package/prerm", root)
    (root / "usr/bin").mkdir(parents=True)
    for folder in (root, root / "usr/bin"):
        (folder / "ferry-check-config").symlink_to(OLD / "ferry-check-config")
    (root / "preinst").write_text(system.run("git", "show", f"{COMMIT}:deploy/package/preinst"))
    passes = (
        lambda *words: subprocess.run(
            ["sh", *words], env=os.environ | {"DPKG_ROOT": str(root)}
        ).returncode
        == 0
    )
    passes(root / "prerm", "upgrade", "0.4.0")  # if it fails, dpkg asks the older one
    assert passes(root / "preinst", "upgrade", "0.5.0")
    restart(host, OLD)
    if not within(20, lambda: fleet.get(f"jobs/{job}")["state"] == "completed"):
        said, blocked = host.log_path.read_text().splitlines()[-1], fleet.lives_of("db")[-1].blocked
        assert host.process.poll() is not None and blocked
        return f"the package went back, the agent exited with {host.process.poll()} ({said}), and db is blocked 20 s later"


main(check)
