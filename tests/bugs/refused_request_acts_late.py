"""A command is refused, so nothing has changed. Its first copy then arrives late, and is carried out.

The network holds ferry's request; after two seconds ferry repeats it, and is refused. The API gives that refusal by itself,
so no leader's fence learns of it. The operator removes the cause, and asks for nothing more. Then the first copy is delivered.
`evacuate`: refused with 422 as its guests fit nowhere; a spare host is uncordoned; the evacuation runs.
`resume`: a halted roll's resume is refused with 409; the failed host is skipped; the roll goes on, and patches the next host.
With `control` the held copy is dropped.
"""

import select
import socket

from promise_scenes import *

SHORTEST_POST = 220  # as a TLS record; the look at /healthz before it is shorter


def slow_path(address):
    """A relay that keeps the first POST back. Returns its address, and the function that delivers that."""
    listener, held = socket.create_server(("127.0.0.1", 0)), []

    def serve():
        near, far = listener.accept()[0], socket.create_connection((address, API_PORT))
        while data := (side := select.select([near, far], [], [])[0][0]).recv(65536):
            if side is near and data[0] == 0x17 and len(data) >= SHORTEST_POST:
                return held.extend((near, far, data))
            (near if side is far else far).sendall(data)

    in_background(serve)

    def deliver():
        if not CONTROL:
            held[1].sendall(held[2])
            assert select.select([held[1]], [], [], 30)[0], "the late copy got no answer"

    return f"127.0.0.1:{listener.getsockname()[1]}", deliver


def refused(fleet, line, why):
    address = leader_of(fleet).place.address
    slow, deliver = slow_path(address)
    done = fleet.ferry(f"--controller {slow},{address}:{API_PORT} {line}")
    assert done.returncode in (3, 4) and why in done.text, done.text
    return done.text.strip(), deliver


def evacuate():
    fleet = Fleet(racks=1, hosts_per_rack=2)
    fleet.start()
    fleet.boot("db", "r0h0")
    must_ferry(fleet, "host cordon r0h1")
    answer, deliver = refused(fleet, "evacuate r0h0", "fit nowhere")
    must_ferry(fleet, "host uncordon r0h1")
    until(lambda: fleet.ferry("evacuate r0h0 --dry-run").returncode == 0, "the room", 10)
    deliver()
    if fleet.get("jobs")["items"]:
        return f"r0h0 is being emptied, though its evacuation was refused: {answer}"


def resume():
    runs = sandbox.ROOT / "runs"
    patch = shell_script("patch", f"echo $1 >>{runs}; exit 1")
    fleet = Fleet(racks=1, hosts_per_rack=3, flags={"patch-command": patch})
    fleet.start()
    job = fleet.post("jobs", kind="rolling", hosts=["all"])["id"]
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "halted", "the halt", 30)
    (failed,) = runs.read_text().split()
    answer, deliver = refused(fleet, f"job resume {job}", "would halt again")
    must_ferry(fleet, f"host skip {failed}")
    deliver()
    if within(3, lambda: len(runs.read_text().split()) > 1):
        return f"a halted roll has patched {runs.read_text().split()[1]}, though its only resume was refused: {answer}"


main(resume if "resume" in sys.argv else evacuate)
