"""An old store's uncordon reopens a safe host whose agent has lost its state, and with it the order that closed it.

The uncordon is stored while the agent is down. The host opens, and is then cordoned and called safe. Its agent
restarts without its state file, and every disk of the store goes back.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3)
    fleet.start()
    host = lambda: fleet.call("GET", "/v1/hosts/r0h0")[1]
    fleet.post("hosts/r0h0/cordon")
    until(lambda: host().get("safe_to_reboot"), "the host to be safe", 60)
    away = fleet.fault("crash", "r0h0")
    fleet.post("hosts/r0h0/uncordon")
    fleet.controllers["c0"].remember_disk()
    away.end()
    mark = fleet.hosts["r0h0"].data_dir / "closed"
    until(lambda: not mark.exists(), "the host to open", 60)
    until(lambda: host().get("state") == "in_service", "the leader to hear of it", 60)
    time.sleep(1)
    fleet.post("hosts/r0h0/cordon")
    until(lambda: host().get("safe_to_reboot"), "the host to be safe again", 60)
    away = fleet.fault("crash", "r0h0")
    store = fleet.fault("power_off", "c0", disk="old")
    (fleet.hosts["r0h0"].run_dir / "host").write_text("")
    away.end()
    store.end()
    until(lambda: fleet.leader() and all_hosts_heard(fleet), "the hosts", 60)
    if within(8, lambda: host().get("state") == "in_service"):
        return "r0h0 was called safe to reboot, and an old store's uncordon has reopened it"


main(check)
