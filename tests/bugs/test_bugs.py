"""Runs each case in cases/. README.md describes them."""

import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from tests.integration.rigs import previous_release
from tests.lab.linux import image

HERE = Path(__file__).parent
PATIENCE_S = 600
FAULT_IS_THERE = 1


def cases():
    lists = "\n".join(path.read_text() for path in sorted(HERE.glob("cases/*.toml")))
    for bug, listed in tomllib.loads(lists).items():
        for line, case in listed.items():
            for mode in ("postcopy", "hybrid") if case["mode"] == "both" else (case["mode"],):
                name = "-".join([bug, *line.split(), mode])
                marks = [pytest.mark.alone] if case.get("alone") else []
                yield bool(case.get("long")), pytest.param(line, mode, case, id=name, marks=marks)


def run(line, mode):
    settings = dict(word.split("=", 1) for word in line.split() if "=" in word)
    name, *arguments = [word for word in line.split() if "=" not in word]
    if name.endswith(".json"):
        command = ["-m", "tests.lab", "run", HERE / name, "--mode", mode]
    else:
        command = [HERE / f"{name}.py", *arguments]
    return subprocess.run(
        ["timeout", str(PATIENCE_S), sys.executable, *command],
        cwd=HERE.parent.parent,
        env=os.environ | settings | ({} if mode == "none" else {"MODE": mode}),
        capture_output=True,
        text=True,
    )


@pytest.mark.parametrize(
    "line, mode, case", [case for _, case in sorted(cases(), key=lambda pair: not pair[0])]
)
def test_bug(line, mode, case):
    if case.get("long") and os.environ.get("FERRY_SKIP_LONG"):
        pytest.skip("too long for a small machine; ./dev test all runs it")
    if case.get("linux") and (reason := image.missing_rights()):
        pytest.skip(reason)
    if case.get("root") and os.geteuid() != 0:
        pytest.skip("only root can set this scene")
    if case.get("previous") and not previous_release.IS_BUILT:
        pytest.skip(previous_release.NOT_BUILT)
    done = run(line, mode)
    print(done.stderr, done.stdout, sep="\n")
    # Python also exits with 1 if an import fails, but then prints nothing to standard output.
    fault = done.stdout.strip() if done.returncode == FAULT_IS_THERE else ""
    if fault and "open" in case and re.search(case["open"], fault):
        pytest.xfail(f"a known issue: {fault.splitlines()[-1]}")
    last_words = (fault or done.stderr.strip() or "nothing").splitlines()[-1]
    assert done.returncode == 0, f"exit {done.returncode}: {last_words}"
