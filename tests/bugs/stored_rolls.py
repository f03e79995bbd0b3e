"""Turns a stored roll into one that 0.4.0 accepted, since the suite does not build that release."""

import base64
import re
import subprocess

from fleet import until
from promise_scenes import all_hosts_heard

from tests.integration.rigs.store_cluster import encoded
from tests.lab import system

SEAL_BEFORE, SEAL_AFTER = 6, 14  # bytes; a value may also have none


def _protoc(verb, data):
    command = ["protoc", "-Isrc", f"--{verb}=ferry.records.Record", "core/fleet/records.proto"]
    return subprocess.check_output(command, input=data, cwd=system.REPOSITORY)


def store_as_0_4_0(fleet, roll, **request):
    """Also changes these numbers of its request. The controller is down meanwhile."""
    start_again = fleet.controllers["c0"].crash()
    name = roll.removeprefix("jobs/")
    key = encoded(f"ferry/cells/{fleet.topology.first_cell}/records/job/{name}")
    (pair,) = fleet.etcd("kv/range", key=key)["kvs"]
    text = _protoc("decode", base64.b64decode(pair["value"])[SEAL_BEFORE:-SEAL_AFTER]).decode()
    for field, value in (request | {"demands_word_after_boot": "false"}).items():
        text, count = re.subn(rf"\b{field}: .*", f"{field}: {value}", text)
        assert count, field
    fleet.etcd("kv/put", key=key, value=base64.b64encode(_protoc("encode", text.encode())).decode())
    start_again()
    until(lambda: all_hosts_heard(fleet), "a leader that hears the hosts", 60)
