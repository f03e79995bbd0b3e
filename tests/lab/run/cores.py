"""Records how this machine's cores are used."""

import os
from pathlib import Path

from tests.lab.records import Records

PERIOD_S = 0.5


def record(records: Records, address: str = "") -> None:
    """Adds the seconds since the boot. `address` tells the machines of a run apart."""
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, disk, irq, softirq, stolen = (
        int(count) / os.sysconf("SC_CLK_TCK") for count in ticks
    )
    used_s = {
        "computing": user + nice,
        "kernel": system + irq + softirq,
        "disk": disk,
        "stolen": stolen,
        "idle": idle,
    }
    records.add("cores", address=address, used_s=used_s)
