"""A guest is lost though it never started on its destination, and its source has every page and its state.

`refusal` (the default): the path is cut just after the commit, and the destination's empty process dies. Its agent
records a refusal, which would give the guest back. The agent is then restarted in the ordinary way (SIGTERM),
and the refusal is gone. No host loses power, and no page has left the source.
`power`: the destination loses power instead. promises.md admits this form.
`control`: as `refusal`, without the restart.

Breaks protocol.md ("It refuses ... if the guest's process dies", and the source resumes), "Agents can be killed at
any moment" (agent.md), and runbook.md ("A restart is always safe for the guests").
Cause: the refusal lives in the control block, which only the agent then maps (host_guests.cc:204). The tombstone
says DIED and not "never started" (host_guests.cc:177). And the source does not record that it has served no page.
"""

from admitted_rig import *


def check():
    fleet = HeldFleet(["handover"])
    fleet.start()
    fleet.boot("vm", "r0h0", 32)
    fleet.move("vm", "r1h0")
    cut = fleet.fault("cut", ("r0h0", "r1h0"))
    fleet.release()
    if "power" in sys.argv:
        fleet.reboot("r1h0")
    else:
        fleet.hosts["r1h0"].kill_guest("vm")
        fleet.feed.wait("guest_died", host="r1h0")
        time.sleep(1)
        if not CONTROL:
            fleet.hosts["r1h0"].restart()
    time.sleep(2)
    sent = fleet.hosts["r0h0"].ask()["counters"]["page_bytes_sent"]
    started = bool(fleet.feed.find("started"))
    cut.end()
    if not within(20, lambda: state_of(fleet, "vm") == "running"):
        return (
            f"the guest is {state_of(fleet, 'vm')}, and its source's image {image_on(fleet, 'r0h0')}; it had "
            f"started on the destination: {started}; bytes of pages that the source had sent: {sent}"
        )


main(check)
