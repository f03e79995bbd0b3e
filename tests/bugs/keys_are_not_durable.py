"""`ferry keys request` (default), `init`, `sign` and `switch` report success before their keys are on the disk.

A power cut soon after leaves a file empty or missing. After `request`, that is the only copy of a key that is then
certified, and the command refuses to make another. After `init`, a second run keeps an empty `tokens`, and exits with 0.
This reads the system calls with strace, as backup_is_not_durable does; it cuts no power.
Cause: write_file in place of write_file_durably (io/net/certificates.cc:283; cli/setup/fleet_folder.cc and authorities.cc).
With `control` the command is `ferry keys token`, which does sync.
"""

import re
import subprocess
import sys
from pathlib import Path

from fleet import main

from tests.lab import sandbox, system
from tests.lab.fleet import credentials


def check():
    ferry, folder, own = system.program("ferry"), credentials.FOLDER, sandbox.ROOT / "host"
    steps = {
        "request": ["keys", "request", own, "h1"],
        "init": ["init", folder, "--controller=c1=127.0.0.1", "--store=s1=127.0.0.1"],
        "sign": ["keys", "sign", folder, sandbox.ROOT / "h1.csr"],
        "trust": ["keys", "rotate", folder, "trust"],
        "switch": ["keys", "rotate", folder, "switch", "--force"],
        "control": ["keys", "token", folder, "alice"],
    }
    form = sys.argv[-1] if sys.argv[1:] else "request"
    for name, words in steps.items():
        trace = ["strace", "-f", "-y", "-e", "trace=/sync|rename"]
        done = subprocess.run([*trace, ferry, *words], capture_output=True, text=True, check=True)
        if name == "request":
            (sandbox.ROOT / "h1.csr").write_text(done.stdout)
        if name == form:
            break
    synced, written, unnamed = set(), set(), set()
    for line in done.stderr.splitlines():
        if re.search(r"\bsync(fs)?\(", line):
            synced, unnamed = synced | written, set()
        elif found := re.search(r"sync\(\d+<(.*)>\)", line):
            synced.add(Path(found[1]))
            unnamed = {path for path in unnamed if path.parent != Path(found[1])}
        elif "rename" in line:
            old, new = map(Path, re.findall(r'"(.*?)"', line))
            synced = synced - {old} | {new} if old in synced or new.is_dir() else synced - {new}
            written.add(new)
            unnamed.add(new)
    assert written
    matters = lambda path: path.exists() and re.search(
        r"key\.pem$|cert\.pem$|tokens?$|^authority", path.name
    )
    if at_risk := sorted(
        str(p.relative_to(sandbox.ROOT)) for p in written - synced | unnamed if matters(p)
    ):
        return f"'{form}' exited with 0, and had not synced {', '.join(at_risk)}"


main(check)
