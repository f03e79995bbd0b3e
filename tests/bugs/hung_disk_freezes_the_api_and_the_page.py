"""A controller's disk hangs while the store is away. Its API stops answering, and the outage is not paged (P16, P153).

strace delays each sync of the controller by two minutes. With `control` it delays each by a millisecond.
"""

import http.client
import os
import ssl
import subprocess
import time

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, Endpoint

from tests.lab import sandbox
from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT


def check():
    fleet = Fleet(racks=1)
    pager = Endpoint(fleet, "r0h0")
    (state := sandbox.ROOT / "state").mkdir()
    os.environ["STATE_DIRECTORY"] = str(state)
    fleet.start()
    is_outage = lambda event: event.get("concern", {}).get("kind") == "store_unreachable"
    is_paged = lambda: any(map(is_outage, pager.taken))
    until(lambda: pager.taken, "the first post", 60)
    controller = fleet.controllers["c0"]

    def answers():
        tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
        link = http.client.HTTPSConnection(
            controller.place.address, API_PORT, timeout=5, context=tls
        )
        try:
            link.request("GET", "/healthz")
            return bool(link.getresponse().status)
        except OSError:
            return False

    trace = sandbox.ROOT / "syncs"
    delay = f"inject=fsync,fdatasync:delay_enter={1000 if CONTROL else 120_000_000}"
    command = ["strace", "-fq", "-o", trace, "-e", "trace=fsync,fdatasync", "-e", delay]
    tracer = subprocess.Popen([*command, "-p", str(controller.process.pid)])
    try:
        time.sleep(3)
        assert tracer.poll() is None and answers()
        controller.stop_store()
        until(lambda: "sync(" in trace.read_text() or is_paged(), "the outage's event", 120)
        time.sleep(2)
        answered = [answers() for _ in range(3)]
        paged = bool(within(5, is_paged))
    finally:
        tracer.kill()
    if not any(answered) or not paged:
        return f"while a sync hung, /healthz answered {sum(answered)} of 3 calls, and the outage was {'' if paged else 'not '}paged"


main(check)
