"""A disruption budget holds across the fleet, whatever happens to the leaders."""

import time

from tests.lab.check.figures import peak
from tests.integration.rigs.agents import sandboxed, until
from tests.integration.rigs.rolling import Fleet, with_rules


@sandboxed
def test_a_budget_holds_while_one_cell_has_no_leader():
    flags = with_rules(budgets=[{"name": "one", "max_moving": 1}])
    fleet = Fleet(guests=0, flags=flags, racks=2, racks_per_cell=1, controllers=3)
    sources = [fleet.hosts[hosts[0]] for hosts in fleet.topology.racks.values()]
    for number in range(2):
        fleet.create(f"db{number}", sources[number])
    leaders = lambda: {cell.get("leader") for cell in fleet.api.get("/v1/status")["cells"]}
    until(
        lambda: len(leaders() & fleet.controllers.keys()) == 2, "each cell to have its own leader"
    )
    request = {"kind": "evacuate", "hosts": [host.name for host in sources], "mode": "postcopy"}
    fleet.submit(request | {"fill": True, "bandwidth_mbit": 3})
    until(lambda: fleet.moves("&state=postcopy"), "a move")
    for name in fleet.controllers:
        crash = fleet.fault("crash", name)
        time.sleep(3)
        crash.end()
        time.sleep(2)
    fleet.ends()
    until(lambda: sum(m.has("finished") for m in fleet.migrations.all()) == 2, "the logs")
    moves = fleet.migrations.all()
    assert (
        peak((m.first("committed"), m.first("finished")) for m in moves if m.has("finished")) == 1
    )
