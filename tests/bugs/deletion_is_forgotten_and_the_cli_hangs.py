"""A deletion that was answered with 202 is dropped by the next leader. The guest runs on, and `ferry vm delete` waits for ever.

The host's agent is being restarted when the deletion comes, and then the controller is restarted, as an upgrade does. With `calm`
as an argument the controller is left alone, and the guest is deleted.

Breaks "never lose data that was confirmed as saved", openapi.yaml:117 ("Poll it until it answers 404") and cli.md:44 ("Commands
that wait outlast any outage"). fleet.md:170 admits the first ("ask again"), but the CLI doesn't ask again.
Cause: the wish to delete is only in the leader's memory (commands.cc:273; judge_guests.cc:173 and the decision table's "runs whole"
row revive the guest), and cli/commands/vms.cc:159 waits only for a 404.
"""

from fleet import *


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("vm", "r0h0")
    away = fleet.fault("crash", "r0h0")
    command = fleet.ferry("vm delete vm --yes", wait=False)
    until(lambda: fleet.get("vms/vm")["state"] == "deleting", "the deletion to be accepted")
    if "calm" not in sys.argv:
        fleet.controllers["c0"].restart()
    away.end()
    if not within(40, lambda: command.poll() is not None):
        return f"`ferry vm delete` still waits 40 s after all is well; the guest is {fleet.get('vms/vm')['state']}, and r0h0 runs {fleet.processes_on('r0h0')}"
    if fleet.processes_on("r0h0"):
        return (
            f"the accepted deletion was dropped; `ferry vm delete` exited with {command.returncode}"
        )


main(check)
