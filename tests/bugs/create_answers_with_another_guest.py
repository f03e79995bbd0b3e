"""`ferry vm create` exits 0 and creates nothing, if a guest of that name and size exists on another host with another workload.

Promise: "A name that is in use is refused for a new guest" (fleet.md:109); only "the same request again is harmless" (openapi.yaml).
Cause: a repeat is recognised by the guest's spec, which has neither the host nor the workload (fleet/commands.cc:230).

With `larger` as an argument the second guest has another size, and is refused.
"""

from fleet import *


def check():
    fleet = Fleet()
    fleet.start()
    assert fleet.ferry("vm create web --memory 16 --host r0h0 --workload seed=1").returncode == 0
    second = fleet.ferry(
        f"vm create web --memory {32 if 'larger' in sys.argv else 16} --host r1h1 --workload seed=2"
    )
    if second.returncode == 0:
        return f"asked for web on r1h1 with another workload, the command exited 0 (\"{second.text.strip()}\"), and r1h1 runs {fleet.processes_on('r1h1')}"
    fleet.controllers["c0"].restart()
    for host, seed, is_repeat in (("r0h0", 2, False), ("r1h1", 1, False), ("r0h0", 1, True)):
        again = fleet.ferry(f"vm create web --memory 16 --host {host} --workload seed={seed}")
        if (again.returncode == 0) != is_repeat:
            return f"a new leader answers a request for {host} and seed {seed} with: {again.text}"


main(check)
