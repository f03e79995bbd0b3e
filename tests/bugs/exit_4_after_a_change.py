"""`ferry` exits with 4, "a controller refused, and nothing changed", from a command that did change something.

`retry`: the connection breaks as the answer to `ferry host retry` comes back. ferry sends it again, and is refused, since
the host is being patched again by then. `resume`: the same with `ferry job resume`, whose job has completed meanwhile.
`token`: the operator's token is withdrawn while `ferry evacuate` follows the job that it has started.
With `control` no answer is lost, and the token stays.
"""

import select
import socket

from promise_scenes import *


def relay(address, has_acted, delay_s):
    """Passes TCP on. The first time that an answer comes after the change, it drops the connection instead."""
    listener = socket.create_server(("127.0.0.1", 0))

    def serve():
        armed = not CONTROL
        while True:
            with listener.accept()[0] as near, socket.create_connection((address, API_PORT)) as far:
                while data := (side := select.select([near, far], [], [])[0][0]).recv(65536):
                    if armed and side is far and has_acted():
                        armed = False
                        time.sleep(delay_s)
                        break
                    (near if side is far else far).sendall(data)

    in_background(serve)
    return f"--controller 127.0.0.1:{listener.getsockname()[1]}"


def accepted(fleet, verb):
    return any(e.get("state") == "accepted" and verb in e["message"] for e in events(fleet))


def retry():
    runs = sandbox.ROOT / "runs"
    patch = shell_script("patch", f"echo $1 >>{runs}; [ $(wc -l <{runs}) -gt 1 ] && sleep 30")
    fleet = Fleet(racks=1, hosts_per_rack=2, flags={"patch-command": patch})
    fleet.start()
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"], max_failed_hosts=0)["id"]
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "halted", "the halt", 30)
    via = relay(leader_of(fleet).place.address, lambda: accepted(fleet, "/retry"), 0)
    done = fleet.ferry(f"{via} host retry r0h0")
    assert not fleet.get(f"jobs/{job}").get("failures"), done.text
    return done, "r0h0 was retried"


def resume():
    fleet = Fleet(racks=1, hosts_per_rack=2)
    fleet.start()
    fleet.boot("db", "r0h0", mib=4)
    job = fleet.post("jobs", kind="migrate", vm="db", not_before=time.time() + 3600)["id"]
    fleet.post(f"jobs/{job}/pause")
    fleet.post(f"jobs/{job}/change", not_before=0)
    via = relay(leader_of(fleet).place.address, lambda: accepted(fleet, "/resume"), 3)
    done = fleet.ferry(f"{via} job resume {job}")
    until(lambda: fleet.get("vms/db")["host"] == "r0h1", "the move", 20)
    return done, "the job was resumed, and moved db"


def token():
    fleet = Fleet(racks=1, hosts_per_rack=2)
    tokens = credentials.TOKENS.read_text()
    credentials.TOKENS.write_text(tokens + f"operator alice {'a' * 32}\n")
    (secret := sandbox.ROOT / "alice.token").write_text("a" * 32)
    fleet.start()
    fleet.boot("db", "r0h0", mib=8)
    done = fleet.ferry(f"--token-file {secret} evacuate r0h0 --bandwidth-mbit 10", wait=False)
    until(lambda: moves(fleet), "the move", 20)
    if not CONTROL:
        credentials.TOKENS.write_text(tokens)
        reload(fleet)
    done.text = done.communicate()[0]
    until(lambda: fleet.get("vms/db")["host"] == "r0h1", "the move", 60)
    return done, "its job has emptied r0h0"


def check():
    done, change = next((s for s in (resume, token) if s.__name__ in sys.argv), retry)()
    if done.returncode == 4:
        return f"{change}, and ferry exited with 4 (nothing changed): {done.text.splitlines()[-1]}"


main(check)
