"""Two different requests that come together with one key are both accepted, if they are for different cells.

They then share an id, so the API shows one job with one of the two requests.
With `control` the second is sent once the first has been answered, and gets 409.
"""

from concurrent.futures import ThreadPoolExecutor

from admitted_rig import CONTROL
from fleet import ENDED, Fleet, main, until


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    fleet.boot("east", "r0h0")
    fleet.boot("west", "r1h0")
    for attempt in range(1, 181):
        flags = f"--key k{attempt} --not-before 2099-01-01T00:00:00Z --detach"
        with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
            done = list(pool.map(lambda vm: fleet.ferry(f"migrate {vm} {flags}"), ["east", "west"]))
        (job,) = fleet.get("jobs?state=running")["items"] or [None]
        if not any(command.returncode for command in done):
            return (
                f"at try {attempt}, `ferry migrate east` and `ferry migrate west` with one key both exited with 0; "
                f"one job is listed, for {job['request']['vm']}, with {job['vms']['total']} guests"
            )
        if job:
            fleet.post(f"jobs/{job['id']}/cancel")
            until(lambda: fleet.get(f"jobs/{job['id']}")["state"] in ENDED, "its end", 30)


main(check)
