"""A second machine with a host's key calls while that host's switch reboots. A split guest's half is destroyed.

The true source keeps its image all along, and comes back a few seconds later. The guest is gone for good.
Admitted in controller.md ("Two machines with one key") and operators-and-firmware.md ("Limits that remain").

Breaks promise 4, "silence, a crash, a pause or a cut loses nothing" (tests/audit/README.md), and
promises.md:96 ("SourceGone only when the image is certainly gone").
Cause: routes.cc:65 passes on the address of any boot of the source. switchboard.cc:11 answers SourceGone for a
move that it doesn't know, and destination.cc:303 believes it, though it comes from another boot at another address.
"""

from admitted_rig import *


def check():
    fleet = HeldFleet(["half" if MODE == "postcopy" else "postcopy"], racks=3, hosts_per_rack=1)
    fleet.start()
    fleet.boot("vm", "r0h0", 32)
    clone = fleet.hosts["r2h0"]
    power_on = clone.power_off()
    if not CONTROL:
        clone.flags |= {"tls-dir": fleet.hosts["r0h0"].flags["tls-dir"], "rack": "r0"}
    power_on()
    fleet.move("vm", "r1h0")
    fleet.feed.wait("started")
    switch = fleet.fault("switch_reboot", "r0")
    fleet.release()
    time.sleep(8)
    destroyed = not fleet.processes_on("r1h0")
    image = image_on(fleet, "r0h0")
    switch.end()
    clone.power_off()
    arrived = within(
        20, lambda: state_of(fleet, "vm") == "running" and not fleet.processes_on("r0h0")
    )
    if not arrived:
        return (
            f"the guest is {state_of(fleet, 'vm')} after a switch's reboot of 8 s; its half on the destination "
            f"was destroyed: {destroyed}, while the true source's image was {image}"
        )
    assert fleet.hosts["r1h0"].verify("vm", 2, fleet.workloads["vm"])["ok"]


main(check)
