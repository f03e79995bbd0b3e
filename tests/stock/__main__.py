"""./dev stock: see README.md."""

import argparse
import time

from tests.lab import system
from tests.lab.linux import image
from tests.stock.enrolment import enrol, start
from tests.stock.evacuation import evacuate, nest
from tests.stock.host_cache import host_cache
from tests.stock.install import install
from tests.stock.local_disks import local_disks
from tests.stock.rig import SUITES, Rig


def qualify(rig):
    """Runs `./dev qualify` on h1, with the installed programs, and gives h2 the result. It comes
    before the fleet is set up, which would take much of the emulator's time."""
    rig.put("h1", rig.package().parent, rig.package().name)
    rig.shell("h1", "apt-get install -y ./ferry_*.deb")
    guest = image.build().relative_to(system.REPOSITORY)
    rig.put("h1", system.REPOSITORY, "dev", "pyproject.toml", "src", "tests", guest, into="ferry")
    rig.machines("ssh", "h1", "cd ferry && FERRY_BIN=/usr/bin ./dev qualify")
    platforms = rig.shell("h1", "cat /etc/ferry/qualified.txt")
    rig.shell("h2", f"mkdir -p /etc/ferry; cat >/etc/ferry/qualified.txt <<'END'\n{platforms}END")


_STEPS = {
    "build": Rig.build,
    "up": Rig.up,
    "qualify": qualify,
    "start": start,
    "install": install,
    "enrol": enrol,
    "evacuate": evacuate,
    "nest": nest,
    "cache": host_cache,
    "disks": local_disks,
    "down": Rig.down,
}


def main():
    parser = argparse.ArgumentParser(prog="./dev stock")
    parser.add_argument("release", choices=SUITES, help="of Debian")
    parser.add_argument(
        "steps", nargs="*", metavar="STEP", help=f"only these of: {', '.join(_STEPS)}"
    )
    options = parser.parse_args()
    if unknown := set(options.steps) - set(_STEPS):
        parser.error(f"there is no step {unknown.pop()}")
    # Debian 12's kernel has no hybrid mode.
    every_step = [step for step in _STEPS if (step, options.release) != ("qualify", "12")]
    rig = Rig(options.release)
    try:
        for step in options.steps or every_step:
            began = time.monotonic()
            _STEPS[step](rig)
            print(f"The step '{step}' took {time.monotonic() - began:.0f} s", flush=True)
    finally:
        if not options.steps:
            rig.down()


main()
