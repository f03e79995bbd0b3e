"""`ferry enrol --dry-run` passes a domain that is then refused for its XML alone, and says nothing of one with a local disk.

The dry run and the report must agree with the enrolment, and leave every domain as it was.
"""

import json
from typing import Optional

from fleet import within
from libvirt_rig import run
from stock_domains import StockRack

EXPECTED = {("enrolment_refused", "cached"), ("storage_not_shared", "local"), ("not_enrolled", "")}


def check() -> Optional[str]:
    rack = StockRack()
    host = rack.all[0]
    rack.run_domain(host, "fit")
    rack.run_domain(host, "cached", cache="unsafe")
    rack.run_domain(host, "local", local=True)
    names = ["fit", "cached", "local"]
    definitions = lambda: [host.libvirt.virsh("dumpxml", "--inactive", name) for name in names]
    before = definitions()

    def findings(blocks: bool = True) -> set[tuple[str, str]]:
        hosts = rack.get("readiness")["items"]
        found = [one for each in hosts for one in each["readiness"].get("findings", [])]
        return {(one["reason"], one.get("vm", "")) for one in found if one["blocks"] == blocks}

    if not within(30, lambda: findings() == EXPECTED):
        return f"the report has {sorted(findings())}"
    if (report := rack.ferry("readiness")).returncode != 1 or "cached on r0h0" not in report.text:
        return f"`ferry readiness` exited with {report.returncode}: {report.text!r}"

    def outcomes(line: str) -> list[tuple[str, bool]]:
        listed = json.JSONDecoder().raw_decode(rack.ferry(f"--output json {line}").text)[0]
        return sorted((row["domain"], "error" in row) for row in listed)

    foretold = outcomes("enrol all --dry-run")
    if "could not move" not in (said := rack.ferry("enrol all --domains local --dry-run").text):
        return f"of a domain with a local disk, the dry run says {said!r}"
    is_tainted = lambda name: "custom-monitor" in host.libvirt.virsh("dominfo", name)
    if definitions() != before or any(map(is_tainted, names)):
        return "the report or the dry run changed a domain"
    splits = findings(blocks=False)
    happened = outcomes("enrol all")
    if not within(30, lambda: findings(blocks=False) == splits):
        return f"it foretold {sorted(splits)}, and after the enrolment has {findings(blocks=False)}"
    assert happened == [("cached", True), ("fit", False), ("local", False)], happened
    return None if foretold == happened else f"the dry run said {foretold}, and not {happened}"


run(check)
