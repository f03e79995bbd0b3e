"""A controller's clock was once a day ahead, for a moment. If the store is later emptied, the webhook gets nothing for up to a day.

Events' ids come from the clock, and never fall within one store. The new store's ids are true ones again, and so lower than the
sender's cursor. No post fails, so `ferry status` shows nothing. A reload ends the silence, but does not post what was skipped.

Breaks controller.md, Webhooks.
Cause: the sender keeps its cursor when the event log starts afresh (src/programs/controller/api/webhooks.cc:157, services/event_log.cc, fetch).
Read it from the store again whenever that happens, and start from the first event if it is not there.
With `control` the clock is always right.
"""

from promise_scenes import *
from tests.integration.rigs.certificates import isolate_faketime


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2)
    pager = Endpoint(fleet, "r0h1")
    isolate_faketime()
    (offset := sandbox.ROOT / "offset").write_text("+0")
    command = [
        "env",
        "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
        f"FAKETIME_TIMESTAMP_FILE={offset}",
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        *fleet.controllers["c0"].command(),
    ]
    fleet.controllers["c0"].command = lambda: command
    fleet.start()
    for name, seconds in (("db", 0 if CONTROL else 86400), ("web", 0)):
        offset.write_text(f"+{seconds}")
        time.sleep(2)
        fleet.boot(name, "r0h0")
        until(lambda: pager.has(vm=name, state="running"), "its events")
    first = events(fleet)[0]["id"]
    empty_the_store(fleet)
    until(
        lambda: (listed := events(fleet)) and listed[0]["id"] != first and all_hosts_heard(fleet),
        "the new store",
        60,
    )
    fleet.hosts["r0h0"].kill_guest("db")
    until(lambda: any(event.get("state") == "lost" for event in events(fleet)), "the loss")
    if not within(20, lambda: pager.has(vm="db", state="lost")):
        kinds = [concern["kind"] for concern in fleet.get("status").get("concerns", [])]
        return f"20 s after a guest's loss was listed among the events, the webhook has not had it; concerns: {kinds}"


main(check)
