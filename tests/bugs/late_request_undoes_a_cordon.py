"""A request that `ferry` gave up on wakes up later, and undoes a newer cordon. The host had been called safe, and its reboot kills a guest.

A link to c0 breaks while `ferry host uncordon` shakes hands with it. The CLI repeats the request at c1, and exits with 0. The operator
then cordons the host, and is told that it is safe to reboot. When the link heals, the kernel delivers the first copy, and c0 obeys it.
(c0 is paused for a moment only so that the cut lands inside the handshake.) With `calm` as an argument it lands before, and all is well.
`job resume` after a later `pause`, and `job change`, are open to the same.

Breaks rolls.md:47 (a cordon "lasts until uncordon"), cli.md:43 ("Every request is safe to repeat"), and "cutting off a node may cost
time, but never a right answer". It is the brief's hung stream that wakes up, on the API.
Cause: nothing fences a request. cli/client/api.cc:59 moves on without resetting its connection, and the controller obeys a request
that comes within 30 s, even from a client that has hung up.
"""

from fleet import *


def check():
    fleet = Fleet(controllers=3)
    fleet.start()
    fleet.post("hosts/r0h0/cordon")
    pause = fleet.fault("pause", "c0")
    cut = "calm" in sys.argv and fleet.fault("cut", "c0", one_way="in")
    command = fleet.ferry("host uncordon r0h0 --retry-for 30", wait=False)
    with system.inside("c0"):
        hello_waits = lambda: any(
            line.split()[0] != "0"
            for line in system.run(
                "ss", "-Htn", "state", "established", "sport", "=", str(API_PORT)
            ).splitlines()
        )
        assert within(3, hello_waits) or cut
    cut = cut or fleet.fault("cut", "c0", one_way="in")
    pause.end()
    began = time.time()
    assert command.wait(40) == 0, command.stdout.read()

    c1 = f"--controller https://{fleet.controllers['c1'].place.address}:{API_PORT}"
    assert fleet.ferry(f"{c1} host cordon r0h0 --reason firmware").returncode == 0
    assert fleet.ferry(f"{c1} host safe-to-reboot r0h0 --wait --timeout 20").returncode == 0
    time.sleep(max(0, began + 7.5 - time.time()))
    cut.end()
    if within(30, lambda: fleet.get("hosts/r0h0")["state"] == "in_service"):
        late_s = time.time() - began
        time.sleep(2)
        fleet.boot("vm", "r0h0")
        return f"uncordon, cordon and safe-to-reboot all exited with 0; the uncordon took effect again {late_s:.0f} s after it was sent, and the reboot killed {fleet.reboot('r0h0')}"


main(check)
