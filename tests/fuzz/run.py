"""Runs the fuzzers side by side. A failure leaves its input, and prints how to repeat it."""

import argparse
import base64
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).parent
# These options are for speed. Running a failed input again by itself gives full stack traces.
ENVIRONMENT = os.environ | {"ASAN_OPTIONS": "malloc_context_size=0:quarantine_size_mb=8"}
# Each of its inputs uses up a port for a minute, so it gets a network of its own.
APART = {"http": ["unshare", "-rn", "sh", "-c", 'PATH=$PATH:/sbin ip link set lo up && "$@"', "sh"]}
FIRST_ERROR = re.compile(r"runtime error|ERROR|Assertion|[Cc]heck.failed|Failure|terminate called")
# These read a sequence of steps. They are too slow for libFuzzer to grow their inputs gradually.
SCRIPTED = {
    "control_block",
    "fleet",
    "forwarding",
    "lanes",
    "machine",
    "orders",
    "outcomes",
    "page_stream",
    "supervisor",
}


def fuzz(program, seconds):
    name, build = program.name, program.parent.parent
    corpus, findings = build / "corpus" / name, build / "findings"
    for folder in (corpus, findings):
        folder.mkdir(parents=True, exist_ok=True)
    flags = {
        "max_total_time": seconds,
        "max_len": 512 if name in SCRIPTED else 256,
        "len_control": 0 if name in SCRIPTED else 100,
        "timeout": 30,
        "dict": HERE / "words.dict",
        "artifact_prefix": findings / f"{name}-",
        "print_final_stats": 1,
        "print_funcs": 0,
    }
    command = [program, corpus, *HERE.glob(f"found/{name}")]
    command += [f"-{flag}={value}" for flag, value in flags.items()]
    done = subprocess.run(APART.get(name, []) + command, capture_output=True, env=ENVIRONMENT)
    log = done.stderr.decode(errors="replace")
    inputs, edges = (
        int(([0] + re.findall(pattern, log))[-1])
        for pattern in (r"number_of_executed_units: (\d+)", r" cov: (\d+)")
    )
    line = f"{name:14} {inputs:13,} inputs {edges:7,} edges"
    if done.returncode != 0:
        story = [text for text in log.splitlines() if not re.match(r"#\d+\t", text)]
        again = " ".join([str(program), *re.findall(r"Test unit written to (\S+)", log)])
        first = next(filter(FIRST_ERROR.search, story), "no error was printed")
        given = ""
        for file in re.findall(r"Test unit written to (\S+)", log):
            given = base64.b64encode(Path(file).read_bytes()).decode()
        verdict = f"FAILED the fuzzer {name}: {first[:300]}. Its input in base 64: {given}"
        line = "\n".join([*story[-60:], f"{line}  Again: {again}", verdict])
    print(line, flush=True)
    return {"ok": done.returncode == 0, "inputs": inputs, "edges": edges}


def main():
    parser = argparse.ArgumentParser(prog="dev fuzz", description=__doc__)
    parser.add_argument("seconds", type=int, nargs="?", default=60, help="for each fuzzer")
    parser.add_argument("names", nargs="*", help="by default all")
    parser.add_argument("--report", type=Path, metavar="FILE")
    parser.add_argument("--programs", type=Path, required=True, help=argparse.SUPPRESS)
    parser.add_argument("--jobs", type=int, required=True, help=argparse.SUPPRESS)
    options = parser.parse_args()
    names = options.names or sorted(path.name for path in options.programs.iterdir())
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = pool.map(lambda name: fuzz(options.programs / name, options.seconds), names)
        fuzzers = dict(zip(names, runs))
    report = {
        "ok": all(run["ok"] for run in fuzzers.values()),
        "inputs": sum(run["inputs"] for run in fuzzers.values()),
        "seconds_each": options.seconds,
        "fuzzers": fuzzers,
    }
    if options.report:
        options.report.write_text(json.dumps(report, indent=2) + "\n")
    print(f"{report['inputs']:,} inputs: {'passed' if report['ok'] else 'FAILED'}")
    return 0 if report["ok"] else 1


if __name__ == "__main__":
    sys.exit(main())
