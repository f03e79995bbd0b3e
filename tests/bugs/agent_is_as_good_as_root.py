"""The drop-in for real VMs gives the agent, which listens on the network, rights that are as good as root's.

libvirt's group can start a domain with any file of the host, and those capabilities can read any file or process.
Only the units are read: a fix would give such rights to a service that does not listen.
"""

import pathlib
import re

from fleet import main

AS_GOOD_AS_ROOT = {"libvirt", "CAP_SYS_PTRACE", "CAP_DAC_READ_SEARCH"}


def check():
    units = (pathlib.Path("deploy/systemd", one) for one in ("ferry-agent.service", "libvirt.conf"))
    text = "\n".join(unit.read_text() for unit in units)
    given = re.findall(r"(?m)^(?:Group|SupplementaryGroups|AmbientCapabilities)=(.*)", text)
    if held := AS_GOOD_AS_ROOT & set(" ".join(given).split()):
        return f"the agent's own process has {sorted(held)}"


main(check)
