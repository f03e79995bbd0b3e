"""What the reproducers of libvirt's bugs share: domains whose whole system is one boot sector."""

from fleet import *
from tests.integration.rigs.agents import Move
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents
from tests.lab.linux import image
from tests.lab.linux.domain import disk_xml, domain_xml

COUNT_AT = 0x7D00


def boot_sector(code):
    return bytes.fromhex(code).ljust(510, b"\0") + b"\x55\xaa"


def stamper(drive=0x80):
    """Counts at COUNT_AT for ever, and writes itself to the second sector of that drive each time."""
    return boot_sector(f"31c0 8ed8 8ec0 ff06007d b80103 bb007c b90200 ba{drive:02x}00 cd13 ebec")


def system_disk(sector):
    (path := STORAGE / "system").write_bytes(sector.ljust(1 << 20, b"\0"))
    return path


def is_stamped(path, seconds=90):
    """Whether the guest goes on writing to the file that has this name now."""
    stamp = lambda: path.read_bytes()[512:1024]
    before = stamp()
    return within(seconds, lambda: stamp() != before)


def result_of(move):
    """Lets a move end, and keeps track of its VM."""
    outcome = move.outcome(move.source)
    if outcome["result"] == "COMPLETED":
        move.vm.host, move.vm.generation = move.destination, move.vm.generation + 1
    return outcome["result"], outcome.get("reason", "")


def run(check):
    image.build()
    main(check)
