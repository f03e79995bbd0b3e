"""Labels that change, and commands for many hosts at once."""

from tests.integration.rigs.agents import sandboxed, until
from tests.integration.rigs.rolling import ROLL, Fleet, with_rules

STAY = {"name": "stay", "selector": "gpu", "never_move": True}


@sandboxed
def test_a_changed_label_binds_at_once_and_outlasts_its_leader_and_a_move():
    fleet = Fleet(guests=0, flags=with_rules(policies=[STAY]))
    fleet.create("db", fleet.a, labels=["tier=db"])
    fleet.must("vm label db gpu=yes tier=cache")
    assert "policy stay forbids" in fleet.ferry("migrate db").stderr
    fleet.heal(fleet.fault("crash", "c0"))
    assert fleet.vm("db")["labels"] == ["gpu=yes", "tier=cache"]

    fleet.must("vm label db gpu-")
    fleet.must(f"migrate db --to {fleet.b.name}")
    assert fleet.b.ask()["guests"][0]["spec"]["labels"] == ["tier=cache"]


@sandboxed
def test_hosts_are_cordoned_and_uncordoned_by_list_and_by_selector():
    def in_service():
        return {host["id"] for host in fleet.api.items("/v1/hosts", "&state=in_service")}

    fleet = Fleet(guests=0)
    a, b, c = fleet.a.name, fleet.b.name, fleet.c.name
    assert fleet.ferry(f"host cordon {a} typo").returncode == 4 and a in in_service()
    assert fleet.ferry("host cordon --selector cell=typo").returncode == 4
    fleet.must("host cordon --selector cell=cell0")
    assert not in_service()
    fleet.must("host uncordon --selector disk=ssd")
    until(lambda: in_service() == {c}, "one host")
    fleet.must(f"host uncordon {a},{b}")
    until(lambda: in_service() == {a, b, c}, "the others")


@sandboxed
def test_a_selector_retries_only_failed_hosts_and_skips_any():
    fleet = Fleet("keeps_old_level")
    fleet.submit(ROLL | {"soak_s": 0})
    failed = fleet.await_stop()["failures"][0]["host"]
    fleet.use_firmware(None)
    (line,) = fleet.must("host retry --selector cell=cell0").splitlines()
    assert line.startswith(failed)
    fleet.must(f"host skip --selector name!={failed}")
    fleet.must(f"job resume {fleet.job_id}")
    fleet.await_job(lambda job: "ended_at" in job)
    assert fleet.patched() == [failed, failed]


@sandboxed
def test_a_budget_that_selects_no_guest_is_named():
    def unused():
        concerns = fleet.api.get("/v1/status")["concerns"]
        return [concern["subjects"] for concern in concerns if concern["kind"] == "rule_unused"]

    right = {"name": "right", "selector": "tier=db", "max_moving": 1}
    typo = right | {"name": "typo", "for_each": "clustr"}
    fleet = Fleet(guests=0, flags=with_rules(budgets=[right, typo]))
    fleet.create("db", fleet.a, labels=["tier=db", "cluster=one"])
    until(lambda: unused() == [["typo"]], "the budget to be named")
    with_rules(budgets=[right, typo | {"for_each": "cluster"}])
    fleet.reload_and_wait()
    assert not unused()
