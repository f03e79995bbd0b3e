"""The store is emptied while a webhook's receiver is down. After a reload, the events made since are never posted.

They are in the new store, and `ferry events` shows them. Here one of them is a guest's loss. The receiver gets later events, and sees no gap.

Breaks controller.md, Webhooks ("tried again ... for as long as the events are kept").
Cause: the sender stores its cursor only at its start and after a successful post (src/programs/controller/api/webhooks.cc:157-175), so
the new store has none. After SIGHUP, or a restart, the webhook passes for a new one, which starts from the present. Write the cursor whenever the store lacks it.
With `control` the store is kept.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2)
    pager = Endpoint(fleet, "r0h1")
    fleet.start()
    fleet.boot("db", "r0h0")
    until(lambda: pager.has(vm="db", state="running"), "the first events")
    time.sleep(1)
    pager.working = False
    if not CONTROL:
        empty_the_store(fleet)
        until(
            lambda: (listed := events(fleet)) and listed[0]["id"] > pager.taken[-1]["id"],
            "the new store",
            60,
        )
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    fleet.hosts["r0h0"].kill_guest("db")
    until(
        lambda: any(e.get("state") == "lost" for e in events(fleet)) and pager.refused, "the loss"
    )
    reload(fleet)  # say, for a new token
    pager.working = True
    fleet.boot("later", "r0h0")
    until(lambda: pager.has(vm="later"), "a later event", 60)
    if not pager.has(vm="db", state="lost"):
        skipped = [
            e
            for e in events(fleet)
            if e["id"] < pager.taken[-1]["id"] and not pager.has(id=e["id"])
        ]
        return f"{len(skipped)} events that the API still lists were never posted, among them a guest's loss; later ones were"


main(check)
