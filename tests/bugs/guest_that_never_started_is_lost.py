"""A guest is lost though it never started on its destination, and its source has every page and its state.

`refusal` (the default): the path is cut just after the commit, and the destination's empty process dies. Its agent
records a refusal, which would give the guest back. The agent is then restarted in the ordinary way (SIGTERM),
and the refusal is gone. No host loses power, and no page has left the source.
`down`: the empty process dies while its agent is down, so that no refusal has been recorded yet.
`power`: the destination loses power instead. Nothing then shows that it never started the guest, so the source must
not resume it (promise 1).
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
    job = fleet.move("vm", "r1h0")
    cut = fleet.fault("cut", ("r0h0", "r1h0"))
    fleet.release()
    if "power" in sys.argv:
        fleet.reboot("r1h0")
    elif "down" in sys.argv:
        crash_agent(fleet, "r1h0", lambda: fleet.hosts["r1h0"].kill_guest("vm"))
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
    if "power" in sys.argv:
        until(lambda: state_of(fleet, "vm") in ("lost", "running"), "the move to end", 60)
        return runs_on(fleet, "r0h0", "vm") and "the source resumed a guest with no refusal"
    if not within(20, lambda: state_of(fleet, "vm") == "running"):
        return (
            f"the guest is {state_of(fleet, 'vm')}, and its source's image {image_on(fleet, 'r0h0')}; it had "
            f"started on the destination: {started}; bytes of pages that the source had sent: {sent}"
        )
    # The job tries again, which it can do only once the destination has let go of the first attempt.
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the second attempt", 60)
    assert fleet.hosts["r1h0"].verify("vm", 2, fleet.workloads["vm"])["ok"]


main(check)
