"""How the migrations and the cross traffic shared the links that both of them needed."""

import collections

from tests.lab.check.recovery import overlap_s
from tests.lab.plan.topology import MAIN


def figures(history):
    """Both figures are None if migrations and cross traffic never shared a link."""
    stretches = collections.defaultdict(list)
    for line in history.read("cross_traffic"):
        stretches[line["index"]].append(line)
    totals = collections.Counter()
    for index, entry in enumerate(history.plan.scenario.fleet.cross_traffic):
        totals.update(_on_fullest_link(history, entry, stretches[index]))
    if not totals["flow_bytes"]:
        return {"cross_traffic_share": None, "cross_flow_mbit": None}
    return {
        "cross_traffic_share": round(totals["lane_bytes"] / totals["flow_bytes"], 4),
        "cross_flow_mbit": round(totals["flow_bytes"] * 8e-6 / totals["seconds"], 1),
    }


def _on_fullest_link(history, entry, stretches):
    """One entry of `cross_traffic` may share several links. Only the fullest is judged."""
    topology = history.plan.topology

    def fullness(link):
        carried = shared[link]["lane_bytes"] + shared[link]["flow_bytes"] * entry.flows
        mbit = topology.rated_mbit[MAIN][link[0]]
        return (carried / shared[link]["seconds"] / mbit if mbit else 0), carried

    links = topology.links_between(entry.from_, entry.to)
    shared = {link: sums for link in links if (sums := _on_link(history, entry, stretches, link))}
    return shared[max(shared, key=fullness)] if shared else {}


def _on_link(history, entry, stretches, link):
    """Sums over the stretches that migrations across this link filled from end to end."""
    between = history.plan.topology.links_between
    flights = [history.flight(m) for m in history.migrations if link in between(*m.pair)]
    sums = collections.Counter()
    for line in stretches:
        seconds = line["time"] - line["since"]
        if overlap_s(line["since"], line["time"], flights) > 0.99 * seconds > 0:
            lane_bytes = sum(count for *pair, count in line["lanes"] if link in between(*pair))
            flow_bytes = line["bytes"] / entry.flows
            sums.update(seconds=seconds, lane_bytes=lane_bytes, flow_bytes=flow_bytes)
    return sums
