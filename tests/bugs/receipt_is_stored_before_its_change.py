"""A key's receipt is stored before its change, so after a failover a repeat confirms what was never done.

Enrolments of an empty host change nothing, so their receipts get writes of their own. Meanwhile guests are
created. The store's revisions must show that no such write took a creation's receipt along.
"""

import base64
import itertools
import re
from concurrent.futures import ThreadPoolExecutor

from control_scenes import Plane
from fleet import main
from tests.integration.rigs.store_cluster import encoded

GUESTS, CREATORS, ENROLLERS = 300, 4, 12
RECORDS = "ferry/cells/a/records/"


def first_revisions(store):
    """Of each guest's record and of its creation's receipt, by its name."""
    everything = {"key": encoded(RECORDS), "range_end": encoded(RECORDS + "~")}
    records, receipts = {}, {}
    for entry in store.insist("s0", "kv/range", everything)["kvs"]:
        key = base64.b64decode(entry["key"]).decode().removeprefix(RECORDS)
        name = re.search(rb"new\d{4}", base64.b64decode(entry.get("value", "")))
        if name and key.startswith(("vm/", "notes/receipt-")):
            found = records if key.startswith("vm/") else receipts
            found[name[0].decode()] = int(entry["create_revision"])
    return records, receipts


def check():
    plane = Plane(["a"])
    keys = itertools.count()

    def post(api, path, body):
        api.insist("POST", path, body, {"Idempotency-Key": f"k{next(keys)}"})

    def create(first):
        api = plane.client()
        for number in range(first, GUESTS, CREATORS):
            post(api, "/v1/vms", {"id": f"new{number:04}", "memory_mib": 64})

    def enrol(controller):
        api = plane.client(controller)
        while not all(creator.done() for creator in creators):
            post(api, "/v1/enrolments", {"hosts": "ah1"})

    with ThreadPoolExecutor(CREATORS + ENROLLERS) as pool:
        creators = [pool.submit(create, first) for first in range(CREATORS)]
        enrollers = [pool.submit(enrol, f"c{index % 3}") for index in range(ENROLLERS)]
        for client in creators + enrollers:
            client.result()
    records, receipts = first_revisions(plane.store)
    assert len(records) == len(receipts) == GUESTS, (len(records), len(receipts))
    if early := [name for name in records if receipts[name] < records[name]]:
        return f"{len(early)} of {GUESTS} receipts were stored before their guests"


main(check)
