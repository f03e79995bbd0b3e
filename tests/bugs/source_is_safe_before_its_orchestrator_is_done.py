"""An orchestrator has yet to finish its part of a move, and says so as Nova's driver does. The source is called safe to reboot all the same."""

from fleet import Fleet, main, until, within


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    source = next(iter(fleet.hosts.values()))
    fleet.post("vms", id="web", host=source.name, memory_mib=16)
    until(lambda: fleet.get("vms/web")["state"] == "running", "the guest", 60)
    (hold := source.reboot_holds / "nova/web").parent.mkdir(parents=True)
    hold.touch()
    job = fleet.post("jobs", kind="evacuate", hosts=[source.name])["id"]
    shown = lambda: fleet.get(f"hosts/{source.name}")
    is_safe = lambda: shown().get("safe_to_reboot")
    until(lambda: is_safe() or str(hold) in shown().get("reason", ""), "the host to be empty", 60)
    if within(3, is_safe) or fleet.get(f"jobs/{job}")["state"] != "running":
        return "the host is safe to reboot, or its job has ended, despite the hold"
    source.restart()
    said = lambda command: str(hold) in fleet.ferry(command).text
    if not within(
        60, lambda: said(f"job show {job}") and said(f"host safe-to-reboot {source.name}")
    ):
        return "neither the job nor the refusal names the hold, whose owner may be dead"
    if is_safe():
        return "a restart of the agent has ended the hold"
    hold.unlink()
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the job's end", 60)
    until(is_safe, "the host to be safe", 60)


main(check)
