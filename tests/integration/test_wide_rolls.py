"""A roll that is large enough to empty more hosts than may be down, on real processes."""

from tests.lab.check.figures import peak
from tests.integration.rigs.agents import sandboxed, until
from tests.integration.rigs.rolling import ROLL, Fleet

MOST_DOWN = 2


@sandboxed
def test_a_wide_roll_keeps_its_ceiling_through_a_new_leader():
    """Empty hosts prove the patch. The others' moves then crawl until the roll is seen to be wide."""
    fleet = Fleet(racks=1, hosts_per_rack=20, guests=0, memory_mib=32, by_command=True)
    loaded = list(fleet.hosts.values())[8:]
    names = [f"on-{host.name}" for host in loaded]
    for name, host in zip(names, loaded):
        fleet.create(name, host, mib=8)
    request = {"mode": "hybrid", "soak_s": 0, "max_hosts_down": MOST_DOWN, "bandwidth_mbit": 1}
    fleet.submit(ROLL | request)

    def is_wide():
        hosts = fleet.api.items("/v1/hosts") or []
        emptying = sum(host["state"] == "draining" and host["vms"] > 0 for host in hosts)
        assert len(fleet.patched()) < len(fleet.hosts), "the roll never widened"
        return emptying > 2 * MOST_DOWN

    until(is_wide, "more hosts to be emptying than a small roll would have")
    fleet.controllers["c0"].restart()
    fleet.await_job(lambda job: job["state"] == "running")
    fleet.must(f"job change {fleet.job_id} --bandwidth-mbit 200")
    fleet.ends()

    patches = fleet.records.read("patches")
    assert {patch["host"] for patch in patches} == set(fleet.hosts)
    assert not any(patch["guests"] for patch in patches)
    assert peak((patch["began"], patch["time"]) for patch in patches) <= MOST_DOWN
    for name in names:
        fleet.verify(name)
