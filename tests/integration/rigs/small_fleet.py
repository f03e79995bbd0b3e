"""Two cells of real agents with tiny guests, and a client that holds the API to its OpenAPI file."""

import contextlib
import re
import tempfile
from pathlib import Path

import jsonschema
import yaml

from tests.integration.rigs import scratch
from tests.integration.rigs.control_plane import Client, ControlPlane
from tests.integration.rigs.programs import ROOT, wait_until

SPEC = yaml.safe_load((ROOT / "docs/reference/openapi.yaml").read_text())
# The first letter is the cell, and the first two are the rack.
HOSTS = [f"{cell}{rack}h{host}" for cell in "ab" for rack in (0, 1) for host in (0, 1)]
GUEST_MIB = 8


def resolved(node):
    """With references followed, and with keys that a schema doesn't list forbidden."""
    if isinstance(node, list):
        return [resolved(item) for item in node]
    if not isinstance(node, dict):
        return node
    if "$ref" in node:
        _, _, kind, name = node["$ref"].split("/")
        return resolved(SPEC["components"][kind][name])
    node = {key: resolved(value) for key, value in node.items()}
    for base in node.pop("allOf", []):
        node = base | {"properties": base["properties"] | node["properties"]}
    if "properties" in node:
        node["additionalProperties"] = False
    return node


OPERATIONS = {
    (method.upper(), path): resolved(operation)
    for path, methods in SPEC["paths"].items()
    for method, operation in methods.items()
    if method != "parameters"
}


class CheckedClient(Client):
    succeeded = set()  # the operations that any such client has seen work

    def call(self, method, path, body=None, headers=None):
        status, answer = super().call(method, path, body, headers)
        pattern = re.sub(r"^(/v1/\w+/)[^/]+", r"\1{id}", path.split("?")[0])
        if operation := OPERATIONS.get((method, pattern)):
            responses = operation["responses"]
            assert status >= 400 or str(status) in responses
            response = responses.get(str(status)) or responses.get("default", {})
            if "content" in response:
                jsonschema.validate(answer, response["content"]["application/json"]["schema"])
            if status < 300:
                self.succeeded.add((method, pattern))
        return status, answer


@contextlib.contextmanager
def small_fleet(flags=(), mode="postcopy"):
    folder = Path(tempfile.mkdtemp(prefix="ferry-"))
    places = {host: (host[:2], host[0]) for host in HOSTS}
    with (
        scratch.kept_only_on_failure(folder),
        ControlPlane(folder, places, flags=flags, mode=mode) as plane,
    ):
        for host in HOSTS:
            plane.start_agent(host)
        api = plane.client()
        wait_until(
            lambda: api.get("/v1/status")["hosts"].get("in_service") == len(HOSTS),
            "every host has reported",
        )
        # One controller may have taken both cells, and would hand one over in mid-test.
        leaders = lambda: {cell["leader"] for cell in plane.leaders().values()}
        wait_until(lambda: len(leaders()) == 2, "each cell has a leader of its own")
        yield plane


def create_guests(api, hosts, each, prefix="vm"):
    names = []
    for host in hosts:
        for number in range(each):
            names.append(f"{prefix}-{host}-{number}")
            request = {"id": names[-1], "memory_mib": GUEST_MIB, "host": host}
            workload = {"seed": len(names), "accesses_per_s": 200}
            api.insist("POST", "/v1/vms", request | {"workload": workload})
    for name in names:
        wait_until(lambda: api.get(f"/v1/vms/{name}")["state"] == "running", f"{name} runs")
    return names


def verify(api, name):
    def result():
        vm = api.get(f"/v1/vms/{name}")
        if "verification" not in vm:  # a new leader doesn't know that we asked
            vm = api.insist("POST", f"/v1/vms/{name}/verify")
        return vm["verification"]["result"] != "pending" and vm["verification"]

    api.insist("POST", f"/v1/vms/{name}/verify")
    assert wait_until(result, f"{name} is checked")["result"] == "verified"
