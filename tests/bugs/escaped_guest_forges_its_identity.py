"""A guest with no seccomp filter puts another file under descriptor 9, its "sealed" identity.
`forge`: a neighbour's identity, so the next agent takes it for that neighbour. Default: its own 2 GiB of holes, which the agent reads at each tick."""
from fleet import *
from tests.integration.rigs.agents import Agents

GUEST = """#!/usr/bin/python3
import os, sys
if os.path.exists(os.environ["LOOT"]):
    file = os.memfd_create("x", 0)
    os.write(file, open(os.environ["LOOT"], "rb").read()) if os.environ["FORGE"] else os.ftruncate(file, 2 << 30)
    os.dup2(file, 9)
os.execv(os.environ["HONEST_GUEST"], sys.argv)
"""


def check():
    bed = Agents(link_mbit=0, start=False)
    (guest := sandbox.ROOT / "guest").write_text(GUEST)
    guest.chmod(0o755)
    loot = sandbox.ROOT / "loot" / "identity"
    loot.parent.mkdir()
    forge = "1" * ("forge" in sys.argv)
    os.environ |= {"LOOT": str(loot), "FORGE": forge, "HONEST_GUEST": system.program("ferry-guest")}
    bed.a.flags["guest-program"] = guest
    bed.start_agents()
    victim = bed.boot(8)
    pid = victim.pid(bed.a)
    loot.write_bytes(
        open(f"/proc/{pid}/fd/9", "rb").read()
    )  # all of it can be guessed, or is in /proc/PID/cmdline
    culprit = bed.boot(8)
    time.sleep(8)
    if not forge:
        peak = (
            int(open(f"/proc/{bed.a.process.pid}/status").read().split("VmHWM:")[1].split()[0])
            >> 10
        )
        return peak > 1024 and f"a guest made its agent allocate {peak} MiB"
    bed.a.crash()()
    if not within(20, lambda: bed.a.process.poll() or bed.a.ask()) or bed.a.process.poll():
        return "the next agent does not start"
    until(lambda: victim.state(bed.a) == culprit.state(bed.a) == "RUNNING", "both adoptions", 60)
    if victim.pid(bed.a) != pid:
        return f"the next agent takes the culprit's process for {victim.name}, whose own process it has forgotten"
    victim.verify()


main(check)
