"""A move that is dropped from the list never gets its after-move command, though its before-move command has run.

A backup is taken while the move waits for that command. The guest moves, and moves again, and the backup is restored.
Nobody can then say how the move ended, or whether its command ran. Breaks rolls.md (the command "runs when a move has ended, however it ended").
"""

from promise_scenes import *


def check():
    runs, go = sandbox.ROOT / "runs", sandbox.ROOT / "go"
    runs.touch()
    before = f"echo before >>{runs}; until test -e {go}; do sleep 0.1; done"
    flags = {
        "before-move-command": shell_script("before", before),
        "after-move-command": shell_script(
            "after", f"echo after $FERRY_MIGRATION $FERRY_STATE >>{runs}"
        ),
    }
    fleet = Fleet(racks=1, hosts_per_rack=3, flags=flags)
    fleet.start()
    fleet.boot("vm", "r0h0")
    controller, backup = fleet.controllers["c0"], str(sandbox.ROOT / "backup.db")
    move = lambda to: fleet.post("jobs", kind="migrate", vm="vm", destination=to)["id"]
    finish = lambda job: until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", job, 60)
    job = move("r0h1")
    until(runs.read_text, "the before-move command", 60)
    first = moves(fleet, "state=queued,preparing")[0]["id"]
    assert controller.ask_store("backup", backup).returncode == 0
    go.touch()
    finish(job)
    finish(move("r0h2"))
    until(lambda: runs.read_text().count("completed") == 2, "both after-move commands", 60)

    runs.write_text("")
    controller.stop_store()
    assert controller.ask_store("recover", "--from", backup).returncode == 0
    controller.boot()
    until(lambda: fleet.leader() and all_hosts_heard(fleet), "the hosts", 60)
    until(lambda: first not in [one["id"] for one in moves(fleet)], "the move to be dropped", 60)
    if not within(20, lambda: f"after {first} unknown" in runs.read_text()):
        return "the store has a move whose after-move command has not run, and drops it without one"


main(check)
