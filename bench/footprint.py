"""How much of an agent's memory a migration takes."""

from tests.lab.check.figures import peak
from tests.lab.check.history import History


def mib_per_migration(records):
    """What the agents grew by during the job, over the most migrations that each had at once.

    The growth includes the page maps, and the buffers that a host's migrations share.
    """
    history = History(records)
    usage = records.read("usage")
    growth_kib = migrations = 0
    for host in history.plan.topology.hosts:
        own = [m for m in history.migrations if host in (m.source, m.destination)]
        samples = [line for line in usage if line["machine"] == host]
        before = [line["rss_kib"] for line in samples if line["time"] <= history.job_start]
        if own and before:
            growth_kib += max(line["rss_kib"] for line in samples) - before[-1]
            migrations += peak(map(history.flight, own))
    return growth_kib / 1024 / migrations if migrations else None
