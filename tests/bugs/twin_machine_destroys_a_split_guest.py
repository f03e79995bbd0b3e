"""A clone with its host's key, address and hardware address answers while that host is cut off. A split guest is destroyed.

A clone of a disk has its host's hardware address if that is set in a file, or is derived from the machine's id, as a
bond's or a bridge's often is. Nothing then tells the clone from a reboot, so its word must destroy nothing.
"""

from admitted_rig import *


def check():
    fleet = HeldFleet(["half" if MODE == "postcopy" else "postcopy"], racks=1, hosts_per_rack=3)
    fleet.start()
    source, destination, clone = fleet.hosts.values()
    fleet.boot("vm", source.name, 32)
    fleet.move("vm", destination.name)
    fleet.feed.wait("started")

    def forget_neighbours():
        for machine in fleet.machines.values():
            with machine.on_its_network():
                system.run("ip", "neighbour", "flush", "all")

    hardware_address = int(source.ask()["mac_address"]).to_bytes(6, "little").hex(":")
    power_on = clone.power_off()
    clone.flags |= {key: source.flags[key] for key in ("tls-dir", "listen")}
    plug_in = fleet.filters.unplug([source.name])
    with clone.on_its_network():
        system.run("ip", "link", "set", "eth0", "address", hardware_address)
        system.run("ip", "address", "add", f"{source.place.address}/32", "dev", "eth0")
    power_on()
    forget_neighbours()
    fleet.release()
    refusals = lambda: int((clone.ask() or {}).get("counters", {}).get("refused_connections", 0))
    until(refusals, "the destination to reach the clone", 60)
    assert clone.ask()["mac_address"] == source.ask()["mac_address"]
    time.sleep(2)
    destroyed = not fleet.processes_on(destination.name)
    clone.power_off()
    with clone.on_its_network():
        system.run("ip", "link", "set", "eth0", "down")
    plug_in()
    forget_neighbours()
    if destroyed:
        return f"a clone's word destroyed half of a guest whose source's image is {image_on(fleet, source.name)}"
    until(lambda: not fleet.processes_on(source.name), "the move to complete", 60)
    assert destination.verify("vm", 2, fleet.workloads["vm"])["ok"]
    until(lambda: state_of(fleet, "vm") == "running", "the guest to be shown as running", 60)


main(check)
