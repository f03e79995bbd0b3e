"""Agents whose guests run behind disobedient_guest.py."""

import os

from tests.lab import sandbox, system
from tests.integration.rigs import disobedient_guest
from tests.integration.rigs.agents import Agents


def disobedient(hold=()):
    bed = Agents(hold=hold, link_mbit=0, start=False)
    (habits := sandbox.ROOT / "habits").mkdir()
    os.environ |= {"HONEST_GUEST": system.program("ferry-guest"), "GUEST_HABITS": str(habits)}
    for host in bed.hosts.values():
        host.flags["guest-program"] = disobedient_guest.__file__
    bed.start_agents()
    return bed


def trouble(vm, host):
    (guest,) = [guest for guest in host.ask()["guests"] if guest["spec"]["vm"] == vm.name]
    return guest.get("condition", {}).get("trouble", "NONE")
