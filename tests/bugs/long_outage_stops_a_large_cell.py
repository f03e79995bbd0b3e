"""A large cell whose hosts were silent for a while during a roll never answers again, though they all come back.

The roll notes each guest that is presumed lost, twice, in its one record. Past 1.5 MiB etcd refuses that, and the leader repeats
the write for ever while it keeps its lease. Every order, read and command waits for it, /readyz says 200, and nothing is logged.
Here 17,000 guests take 103 bytes each. The brief's 40,000 do it with names of 10 characters, in a fleet that names no cells
(the default, and what deployment.md sets up). The five minutes of silence are shortened with --presume-lost-after-s.

Breaks: docs/guides/runbook.md:60-61 (the guest "carries on if the host was only cut off"); the cell hangs.
Cause: core/fleet/guard.cc:72-73; io/store/cell_records.cc:29-35 takes a refusal that can never change for an outage.
CONTROL=1 has 12,000 guests.
"""

from store_scenes import *

CELL = "larchmont-east-production"


def check():
    guests = 12_000 if os.environ.get("CONTROL") else 17_000
    plane, api = hollow_cell(CELL, 200, guests, "--presume-lost-after-s", 5)
    roll = {
        "kind": "rolling",
        "hosts": ["all"],
        "must_fit": False,
        "not_before": time.time() + 3600,
    }
    job = api.insist("POST", "/v1/jobs", roll)["id"]
    plane.signal(CELL, signal.SIGSTOP)
    time.sleep(12)
    plane.signal(CELL, signal.SIGCONT)

    if not within(60, lambda: api.try_call("GET", f"/v1/jobs/{job}?limit=1")[0] == 200):
        ready, cancel = api.try_call("GET", "/readyz")[0], api.try_call(
            "POST", f"/v1/jobs/{job}/cancel"
        )
        return f"60 s after the hosts came back, /readyz says {ready}, and cancelling the roll gets {cancel}"


main(check)
