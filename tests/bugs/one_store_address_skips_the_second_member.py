"""A controller whose `--store` has one address takes that member's word, though the store has three.

With `twice` it is given that address two times, so the member would confirm its own answers.
With `closed` nothing listens there, and its log must say why the store is away.
"""

import re
import sys
import urllib.request

from fleet import main, until
from tests.integration.rigs.control_plane import ControlPlane
from tests.lab import sandbox, system


def transactions_at(store, names):
    tls = urllib.request.HTTPSHandler(context=store.tls)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)
    return sum(
        float(line.split()[-1])
        for name in names
        for line in opener.open(f"https://{store.addresses[name]}:2379/metrics")
        if line.startswith(b"grpc_server_handled_total") and b'"Txn"' in line
    )


def hides_the_reason(plane):
    plane.start_controllers("c0", members="127.0.0.1:9")
    outages = lambda: re.findall(".*store_away.*", plane.log("c0").read_text())
    first = until(outages, "it to miss the store", 60)[0]
    return None if re.search("connect|Deadline", first) else f"it gives no reason: {first}"


def check():
    system.run("ip", "link", "set", "lo", "up")
    plane = ControlPlane(sandbox.ROOT, {"h0": ("r", "a")})
    if "closed" in sys.argv:
        return hides_the_reason(plane)
    store, api = plane.store, plane.client("c0")
    store.start()
    store.wait_until_whole()
    given = [f"{store.addresses['s0']}:2379"] * (2 if "twice" in sys.argv else 1)
    before = transactions_at(store, ["s1", "s2"])
    plane.start_controllers("c0", members=",".join(given))
    is_answered = lambda: api.try_call("GET", "/v1/jobs")[0] == 200
    gives_up = lambda: "no second member" in plane.log("c0").read_text()
    until(lambda: is_answered() or gives_up(), "it to answer or give up", 60)
    if "twice" in sys.argv:
        return None if gives_up() else "a member confirmed its own answers"
    until(is_answered, "it to lead", 60)
    if transactions_at(store, ["s1", "s2"]) == before:
        return "it leads a cell, and no second member has been asked"
    store.kill("s0")
    term = lambda: api.get("/v1/status")["cells"][0].get("term")
    writes = lambda: transactions_at(store, ["s1", "s2"])
    before = writes()
    until(lambda: writes() > before + 40 and term(), "it to lead through the other two", 60)


main(check)
