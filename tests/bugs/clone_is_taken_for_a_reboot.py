"""A clone with its host's key, address and hardware address answers while that host is unplugged.

    (default)  the leader takes it for a reboot, and calls a guest lost that runs all along
    proof      a destination that has every page hears SourceGone from the clone, and forgets its proof of completion.
               The true source comes back with an image that nothing can free
"""

import signal

from admitted_rig import *


def let_clone_replace(fleet, host, clone):
    """Returns the function that brings the true host back."""

    def forget_neighbours():
        for machine in fleet.machines.values():
            with machine.on_its_network():
                system.run("ip", "neighbour", "flush", "all")

    hardware_address = int(host.ask()["mac_address"]).to_bytes(6, "little").hex(":")
    power_on = clone.power_off()
    clone.flags |= {key: host.flags[key] for key in ("tls-dir", "listen")}
    plug_in = fleet.filters.unplug([host.name])
    with clone.on_its_network():
        system.run("ip", "link", "set", "eth0", "address", hardware_address)
        system.run("ip", "address", "add", f"{host.place.address}/32", "dev", "eth0")
    power_on()
    forget_neighbours()

    def undo():
        clone.power_off()
        with clone.on_its_network():
            system.run("ip", "link", "set", "eth0", "down")
        plug_in()
        forget_neighbours()

    return undo


def check_proof():
    fleet = HeldFleet(["finish"], racks=1, hosts_per_rack=3)
    fleet.start()
    source, destination, clone = fleet.hosts.values()
    fleet.boot("vm", source.name, 16)
    fleet.move("vm", destination.name)
    fleet.feed.wait("finished")
    # Only the clone may end the move, and the leader must not pass the proof on before that.
    leader = fleet.controllers["c0"].process
    leader.send_signal(signal.SIGSTOP)
    undo = let_clone_replace(fleet, source, clone)
    fleet.release()
    until(lambda: not destination.ask()["migrations"], "the destination to reach the clone", 60)
    assert fleet.processes_on(source.name)
    undo()
    leader.send_signal(signal.SIGCONT)
    until(lambda: state_of(fleet, "vm") == "running", "a leader to hear of the guest", 60)
    if not within(30, lambda: not fleet.processes_on(source.name)):
        return f"30 s after its return, the source's image is {image_on(fleet, source.name)}"
    assert destination.verify("vm", 2, fleet.workloads["vm"])["ok"]


def check_loss():
    fleet = HeldFleet([], racks=1, hosts_per_rack=2)
    fleet.start()
    host, clone = fleet.hosts.values()
    fleet.boot("vm", host.name, 16)
    undo = let_clone_replace(fleet, host, clone)
    is_lost = within(40, lambda: state_of(fleet, "vm") == "lost")
    assert runs_on(fleet, host.name, "vm")
    undo()
    until(lambda: state_of(fleet, "vm") == "running", "the loss to be taken back", 60)
    if is_lost:
        return "a guest that ran all along was called lost while a clone spoke for its host"


main(check_proof if "proof" in sys.argv else check_loss)
