"""After a restore, a move that had completed is shown as `lost`, because its guest later died on a third host.

Breaks P34 and P60. The backup is taken as the move begins. The guest then moves twice, and all three hosts reboot.
Cause: a host's memory of a death did not say which move had brought the guest, and the Judge ended every move of a dead guest as lost.
"""

from fleet import Fleet, main, until

from tests.lab import sandbox


def check():
    fleet, go, backup = Fleet(hold=["prepare"]), [], sandbox.ROOT / "backup.db"
    store = fleet.controllers["c0"]
    fleet.hold_until(lambda: go)
    fleet.start()
    fleet.boot("db", "r0h0")
    move_to = lambda host: fleet.post("jobs", kind="migrate", vm="db", destination=host)["id"]
    completes = lambda job: until(
        lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the move", 60
    )
    job = move_to("r0h1")
    move = until(lambda: fleet.get("migrations?state=preparing")["items"], "the move", 60)[0]["id"]
    assert store.ask_store("backup", backup).returncode == 0
    go.append(True)
    completes(job)
    completes(last := move_to("r1h0"))
    brought_it = fleet.get(f"migrations?job={last}")["items"][-1]["id"].encode()
    past = fleet.hosts["r1h0"].data_dir / "past"
    until(lambda: brought_it in past.read_bytes(), "its host to note the guest on its disk", 60)
    for host in "r0h0", "r0h1", "r1h0":
        fleet.reboot(host)
    until(lambda: fleet.get("vms/db")["state"] == "lost", "the loss", 60)

    store.stop_store()
    assert store.ask_store("recover", "--from", backup, "--others-are-gone").returncode == 0
    store.boot()
    until(lambda: fleet.get(f"jobs/{job}")["was_restored"], "a leader of the restored store", 60)
    guest = until(lambda: (vm := fleet.get("vms/db"))["state"] == "lost" and vm, "the loss", 60)
    state = fleet.call("GET", f"/v1/migrations/{move}")[1].get("state")
    losses = fleet.get(f"jobs/{job}")["vms"]["lost"]
    if state not in (None, "completed") or losses or guest["host"] != "r1h0":
        return f"the move is {state}, its job counts {losses} lost, and db is on {guest['host']}"


main(check)
