"""Ten reports from one host's key leave a cell that no leader can ever load again. Revoking the key does not help.

They list 300 false guests, far below the limit of 4,096, but each has a label of 0.9 MB. The leader stores them all.
The next leader reads 2,000 records in one call, the answer is over its own limit of 256 MiB, and it tries again for ever,
without a line in its log. Nothing in the API can then remove them: the store must be emptied, or edited by hand.

Breaks: security.md:11 (all that a host's key can do is "list up to 4,096 false guests in each term").
Cause: observer.h:10 (is_sound) checks two names, and not the size, as migration::check_spec does; client.cc:18; cell_records.cc:38.
LABEL_BYTES=10 is the control. It needs about 2 GiB.
With `stored` as an argument the records are put straight into the store, as a version that did not check them left them.
"""

import base64

from stolen_key import *

LABEL = "x" * int(os.environ.get("LABEL_BYTES", 900_000))


def field(number, data):
    """A message or a text, in protobuf's encoding."""
    size, encoded = len(data), bytes([number << 3 | 2])
    while size > 0x7F:
        size, encoded = size >> 7, encoded + bytes([size & 0x7F | 0x80])
    return encoded + bytes([size]) + data


def store_false_guests(fleet):
    for number in range(300):
        spec = message("VmSpec", vm=f"false-{number}", pages=256, vcpus=1, labels=[LABEL])
        record = field(2, field(1, spec.SerializeToString()) + field(4, b"r0h2"))
        key = f"ferry/cells/cell0/records/vm/{spec.vm}".encode()
        put = {"key": base64.b64encode(key).decode(), "value": base64.b64encode(record).decode()}
        until(lambda: "header" in fleet.etcd("kv/put", **put), "the store to take a record")


def report_false_guests(fleet):
    thief = FalseHost.in_place_of(fleet, "r0h2")
    for batch in range(10):
        thief.claim_once(
            guests=[false_guest(f"false-{batch}-{n}", labels=[LABEL]) for n in range(30)]
        )
        fleet.get("status")  # answered once they are stored
    thief.close()
    revoke(fleet, "r0h2")


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3)
    fleet.start()
    fleet.boot("vm", "r0h0")
    (store_false_guests if "stored" in sys.argv else report_false_guests)(fleet)
    fleet.controllers["c0"].restart()

    if not moves(fleet, "vm", "r0h1", within_s=45):
        said = fleet.ferry("--retry-for 1 vms").text.strip()
        return f"45 s after the key's revocation and the controller's restart, nothing can be moved: {said}"


main(check)
