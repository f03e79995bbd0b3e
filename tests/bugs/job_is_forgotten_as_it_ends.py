"""While a cell has 200 unfinished jobs, every job is forgotten the moment it ends, and its key with it.

Here 200 moves are booked for later, one job for each guest. One more guest is then moved. `ferry migrate` exits with 1 and says that
the store was probably replaced, though the move went well. Repeating the command with the same `--key` moves the guest a second time.
One evacuation for each host of a 500-host cell is enough too. With a number below 199 as an argument, that many are booked, and all is well.

Breaks openapi.yaml:206 ("The same key and body give the same job again"), cli.md:43 and 52, and controller.md:174 (only a lost store forgets jobs).
Cause: reconciler.cc:387 compares the number of all jobs, unfinished ones included, with `ended_jobs_kept`.
"""

from fleet import *

BOOKED = int(sys.argv[1]) if sys.argv[1:] else 200


def check():
    fleet = Fleet()
    fleet.start()
    for number in range(BOOKED):
        fleet.post(
            "vms", id=f"idle{number}", memory_mib=1, huge_pages=False, workload={"pattern": "idle"}
        )
    until(lambda: len(fleet.get("vms?state=running")["items"]) == BOOKED, "the guests", 120, 0.5)
    for number in range(BOOKED):
        fleet.post("jobs", kind="migrate", vm=f"idle{number}", not_before=time.time() + 3600)
    fleet.boot("vm", "r0h0")
    commands = [fleet.ferry("migrate vm --key once --timeout 60") for _ in range(2)]
    moves = sum(life.incoming and bool(life.runs) for life in fleet.lives_of("vm"))
    if moves != 1 or any(command.returncode for command in commands):
        codes = [command.returncode for command in commands]
        return f"`ferry migrate --key once`, run twice, moved the guest {moves} times and exited with {codes}: {commands[0].text.strip().splitlines()[-1]}"


main(check)
