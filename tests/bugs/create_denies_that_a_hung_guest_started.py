"""`ferry vm create` exits with 1 and says that a guest did not start. It did, and then hung before the command could look.

Here the command is stopped meanwhile, as an outage of the controllers would hold it up. The guest later recovers.
With `killed` the guest dies instead, and with `deleted` it is deleted. Those are bad outcomes, but it had started.

Breaks P40. Cause: `create` (cli/commands/vms.cc) takes every state but `running` and `migrating` for a failure to start.
"""

import signal

from admitted_rig import *
from tests.integration.rigs import disobedient_guest


def check():
    fleet = Fleet(racks=1)
    host = fleet.hosts["r0h0"]
    (habits := sandbox.ROOT / "habits").mkdir()
    os.environ |= {"HONEST_GUEST": system.program("ferry-guest"), "GUEST_HABITS": str(habits)}
    host.flags["guest-program"] = disobedient_guest.__file__
    fleet.start()
    slow = disobedient_guest.Habit(host, "ignores_attach")
    command = fleet.ferry("vm create vm --memory 8 --host r0h0", wait=False)
    until(slow.was_shown, "the guest's process", 60)
    # The command must have its answer, or it would ask for the guest again.
    until(lambda: events(fleet, "kind=audit"), "the request's answer", 60)
    time.sleep(1)
    system.freeze(command.pid)
    slow.end()
    until(lambda: state_of(fleet, "vm") == "running", "the guest to run", 60)
    if "killed" in sys.argv:
        host.kill_guest("vm")
        state, word, code = "lost", "lost", 1
    elif "deleted" in sys.argv:
        fleet.must("DELETE", "/v1/vms/" + fleet.get("vms/vm")["uid"])
        state, word, code = 404, "deleted", 1
    else:
        host.kill_guest("vm", signal.SIGSTOP)
        state, word, code = "unresponsive", "unresponsive", 5
    until(lambda: state_of(fleet, "vm") == state, f"the guest to be {word}", 60)
    command.send_signal(signal.SIGCONT)
    said = command.communicate()[0].strip().splitlines()[-1]
    if command.returncode != code or word not in said or "did not start" in said:
        return f"the guest ran, and was then {word}; `ferry vm create` exited with {command.returncode}: {said}"


main(check)
