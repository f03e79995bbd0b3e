"""After the store is lost, `ferry vm delete` says "there is no guest" of a guest that runs, and exits with 4 (P115, P40).

Scene: a guest's agent is frozen, and the store is emptied. The API answers 503 for that guest, as it must.
With `control` the store is kept.

Cause: only_guest_called (cli/commands/vms.cc) takes an empty list for proof, and ignores its `unheard_hosts`.
"""

import signal

import os

from fleet import Fleet, main, until
from promise_scenes import CONTROL, empty_the_store, runs_on, say


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("web", "r0h0")
    fleet.boot("db", "r0h1")
    os.kill(fleet.hosts["r0h0"].process.pid, signal.SIGSTOP)
    if not CONTROL:
        empty_the_store(fleet)
    is_silent = lambda: fleet.call("GET", "/v1/hosts?state=unreachable")[1].get("items")
    until(
        lambda: [host["id"] for host in is_silent() or []] == ["r0h0"], "only r0h0 to be silent", 60
    )
    status = fleet.call("GET", "/v1/vms/web")[0]
    done = fleet.ferry("--retry-for 2 vm delete web --yes --timeout 2")
    say(status, done.returncode, done.text)
    if done.returncode == 4 and runs_on(fleet, "r0h0", "web"):
        return f"web runs on r0h0, and `ferry vm delete web` exited with 4: {done.text.strip()}"


if __name__ == "__main__":
    main(check)
