"""Which tests belong to which part of Ferry, for `./dev test AREA`. Running this module lists the areas.

A test is in every area that has a word with which some word of its name or its file's name begins.
"""

import re

import pytest

WORDS = {
    "moves": "move migrat precopy postcopy handover page split stall phase ending orphan"
    " image memory frame block commit abort cpu luck false sparse zero",
    "hosts": "host agent guest",
    "network": "link path cut forward fallback transport switch flap uplink lane resum share",
    "vms": "libvirt vm qemu enrol domain uefi tpm virsh linux arriv snapshot definition keeper",
    "jobs": "job evacuat budget plan room cancel notice window cordon selector rack dry",
    "rolls": "roll patch canary soak firmware halt reboot pilot rehearsal",
    "store": "store member restor recover backup disk checkpoint record",
    "control": "controller leader cell election api event webhook status concern audit reload",
    "tools": "cli ferry init dashboard monitor grafana config option report explain operator",
    "security": "key attack token certificat revo rotat lying liar clone identity role",
    "upgrades": "upgrade downgrade release package older mixed deploy stock",
    "other": "",  # all that are in no area above
}


def is_in(area, name):
    if not WORDS[area]:
        return not any(is_in(other, name) for other in WORDS if WORDS[other])
    return re.search(rf"(?<![a-z])({'|'.join(WORDS[area].split())})", name.lower()) is not None


class Selection:
    def __init__(self, area):
        self._area = area

    def pytest_collection_modifyitems(self, config, items):
        others = [item for item in items if not is_in(self._area, _name_of(item))]
        config.hook.pytest_deselected(items=others)
        items[:] = [item for item in items if is_in(self._area, _name_of(item))]

    def pytest_sessionfinish(self, session):
        if session.exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED:  # a stage may have none
            session.exitstatus = pytest.ExitCode.OK


def _name_of(item):
    """Most cases end in their mode, which says nothing of their area."""
    return re.sub(r"[-\[](postcopy|hybrid|none)\]$", "", f"{item.path.stem} {item.name}")


def register(config):
    if area := config.getoption("area"):
        config.pluginmanager.register(Selection(area))


if __name__ == "__main__":
    print(*WORDS)
