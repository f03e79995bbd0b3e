"""A change is answered before its audit entry is in the list of events, and that must never show.

The very next read at another controller must have the entry, with its outcome and its guest, after the
entries of earlier requests. If every controller is killed right after an answer, the entry must
still say that the request was accepted.
"""

from control_scenes import Plane
from fleet import main

CELLS, GUESTS = "abc", 30


def check():
    plane = Plane(CELLS)
    apis = [plane.client(name) for name in plane.addresses]
    made = []

    def create(number):
        body = {"id": f"new{number}", "memory_mib": 64}
        vm = apis[number % len(apis)].insist("POST", "/v1/vms", body)
        made.append((vm["id"], vm["uid"]))

    def lacking(api):
        entries = api.items("/v1/events", "after=start&kind=audit&state=accepted")
        listed = [(entry.get("vm"), entry.get("vm_uid")) for entry in entries]
        # A request that got 503 and was repeated may have been accepted twice.
        if list(dict.fromkeys(listed)) != made:
            return f"the audit trail has {listed[-4:]}, and the last creations were {made[-4:]}"

    for number in range(GUESTS):
        create(number)
        if number % 3 == 2 and (wrong := lacking(apis[number % 2])):
            return wrong
    create(GUESTS)
    plane.kill(*plane.addresses)
    plane.start_controllers()
    return lacking(plane.client())


main(check)
