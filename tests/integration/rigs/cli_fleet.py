"""A whole fleet in a sandbox, driven as its operator would: through `ferry`."""

import json
import os
import subprocess

from tests.lab import sandbox
from tests.lab.fleet import credentials
from tests.integration.rigs.fleet import Fleet
from tests.integration.rigs.programs import BIN, ferry

SMALL = {"racks": 2, "hosts_per_rack": 2, "memory_mib": 512, "link_mbit": 200}


def on_fleet(**changes):
    """Turns a function of a running Fleet into a test."""

    def decorate(check):
        def start_and_check():
            fleet = Fleet(**SMALL | changes)
            os.environ["FERRY_CONFIG"] = str(credentials.CLI_CONFIG)
            check(fleet)

        def test():  # pytest can't put a mark on a lambda
            sandbox.run(start_and_check)

        return test

    return decorate


def answer(*arguments, code=0):
    return json.loads(ferry(*arguments, "-o", "json", code=code).stdout)


def in_background(*arguments, **options) -> subprocess.Popen:
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    return subprocess.Popen([BIN / "ferry", *arguments], **pipes | options)


def create(name, host, memory="64M"):
    ferry("vm", "create", name, "--memory", memory, "--host", host)


def migrations_in(state):
    return answer("migrations", "--state", state)
