"""`ferry plan` and a dry run forecast a hybrid move for a VM that then moves by post-copy.

Here the VM's CPU has svm. Cause: neither the inventory nor a dry run's moves said what each VM can do.
"""

import json

from fleet import until
from libvirt_rig import run
from small_vms import Rack, cpu_with_no_log

from tests.lab.linux.domain import domain_xml


def check():
    a, b = (rack := Rack(flags={"default-mode": "hybrid"})).all
    rack.launch(domain_xml("web", 256, 2, more=cpu_with_no_log(256)), a)
    knows_its_cpu = lambda: "svm" in json.dumps(rack.get("vms/web"))
    until(knows_its_cpu, "its host to report its CPU", 60)
    said = rack.ferry("inventory --host-link-mbit 1000 --patch-s 60 --window-hours 48")
    inventory = json.loads(said.text) | {"evacuate": [a.name]}

    def planned(**more):
        text = rack.ferry(f"plan {rack.file(json.dumps(inventory | more))} -o json").text
        return json.loads(text[text.index("{") :])["stall_s"]  # after any lines of progress

    by_default, by_postcopy = planned(), planned(mode="postcopy")
    dry_run = rack.must(
        "POST", "/v1/jobs", {"kind": "evacuate", "hosts": [a.name], "dry_run": True}
    )
    stalls = {each["mode"]: each["mean_stall_s"] for each in dry_run["forecasts"]}
    assert rack.shift("web", b, 120) == ""
    assert [move["mode"] for move in rack.get("migrations")["items"]][-1] == "postcopy"
    if by_default != by_postcopy:
        return f"`ferry plan` forecasts a stall of {by_default}, and for post-copy {by_postcopy}"
    if stalls["hybrid"] != stalls["postcopy"]:
        return f"a dry run forecasts these stalls for a VM that moves by post-copy: {stalls}"


run(check)
