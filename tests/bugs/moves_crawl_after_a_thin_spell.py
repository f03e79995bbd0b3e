"""Once a thin link is mended, moves stay near 1 Mbit/s each for 10 s or more, if round trips vary.

This is scenarios/storm-thinnest.json with a round trip of 8 to 15 ms, as a host that is short of
CPU has too. Only the promises are judged, since that scenario's own limits are for a short path.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

scenario = json.loads(Path("scenarios/storm-thinnest.json").read_text())
scenario["fleet"] |= {"round_trip_us": 8000, "jitter_us": 3500}
scenario |= {"expect": {"lost": "none"}, "timeout_s": 400}

with tempfile.TemporaryDirectory() as folder:
    (path := Path(folder, "scenario.json")).write_text(json.dumps(scenario))
    command = [sys.executable, "-m", "tests.lab", "run", path]
    command += ["--mode", os.environ.get("MODE", "postcopy"), "--keep", Path(folder, "records")]
    command += ["--report", report := Path(folder, "report.json")]
    status = subprocess.run(command, stdout=sys.stderr).returncode
    if status == 1:
        violations = json.loads(report.read_text())["violations"]
        others = [violation for violation in violations if "only crawled" not in violation]
        print(others[0] if others else f"{len(violations)} moves crawled, and all else held")
sys.exit(status)
