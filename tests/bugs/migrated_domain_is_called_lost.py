"""`virsh migrate` takes a VM away while its agent is down, and that host then reboots. Ferry calls the VM lost, though it runs.

With `enrolled` the domain was enrolled on its own host, and waited for its next start. With `namesake` it is not migrated,
and the other host runs another domain of that name, so it must be called lost. So must it with `booted`, where that has its UUID too.
Cause: the leader went only by the last report of the VM's own host.
"""

import re

import sys

from fleet import Fleet, sandbox, until, within
from libvirt_rig import domain_xml, run


def start_plain(host, more=""):
    (xml := sandbox.ROOT / "db.xml").write_text(domain_xml("db", 32, 1, more=more))
    assert host.libvirt.virsh("define", xml) == host.libvirt.virsh("start", "db") == ""


def migrate(here, there):
    xml = re.sub("<emulator>.*</emulator>", "", here.libvirt.virsh("dumpxml", "db", "--migratable"))
    (plain := sandbox.ROOT / "plain.xml").write_text(xml)
    where = there.libvirt.uri, f"tcp://{there.place.address}"
    said = here.libvirt.virsh("migrate", "db", *where, "--live", "--undefinesource", "--xml", plain)
    assert said == "", said


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    here, there = fleet.hosts["r0h0"], fleet.hosts["r0h1"]
    state = lambda: fleet.get("vms/db")["state"]
    if "enrolled" in sys.argv:
        start_plain(here)
        done = fleet.ferry(f"vm enrol db --host r0h0 --libvirt {here.libvirt.uri}")
        assert done.returncode == 0, done.text
        until(lambda: state() == "stopped", "the enrolment", 120)
    else:
        fleet.post("vms", id="db", host="r0h0", domain=domain_xml("db", 32, 1))
        until(lambda: state() == "running", "db", 120)
        until(lambda: "db" in here.libvirt.domains("--persistent"), "its definition", 60)
    until(lambda: here.ask().get("census", {}).get("identities"), "its host to list it", 60)
    assert fleet.ferry("host cordon r0h0").returncode == 0  # this waits for a later report
    start_agent = here.crash()
    uuid = f"<uuid>{here.libvirt.virsh('domuuid', 'db')}</uuid>" if "booted" in sys.argv else ""
    dies = "namesake" in sys.argv or "booted" in sys.argv
    start_plain(there, uuid) if dies else migrate(here, there)
    listed = lambda: there.ask().get("census", {}).get("domains", [])
    until(lambda: any(dies or each.get("has_migrated_in") for each in listed()), "its census", 60)
    assert fleet.ferry("host cordon r0h1").returncode == 0  # likewise
    fleet.reboot("r0h0")
    start_agent()
    until(lambda: fleet.get("hosts/r0h0")["reachable"], "r0h0 to return", 60)
    until(lambda: state() in ("lost", "presumed_lost"), "a verdict", 60)
    assert there.libvirt.domains() == {"db": "running"}
    if bool(within(60 if dies else 3, lambda: state() == "lost")) != dies:
        return f"db is called {state()}: {fleet.get('vms/db')['reason']}"


run(check)
