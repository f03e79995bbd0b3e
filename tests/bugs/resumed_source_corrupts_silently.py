"""A source's guest is resumed after the commit. It runs on both hosts, the move is `completed` with wrong memory,
and nothing is logged or shown.

Something other than Ferry tells the handed-over guest to run during a cut, as `cont` or `virsh resume` would.
protocol.md's table says that a committed guest is kept stopped, runbook.md:120 that "the agent stops it again", and
journal/obeying-guests.md:62 that it does so "within a second and raises the alarm". It does neither.
Today only the host's root can give that command. Under libvirt, anyone who may resume a domain can.
`control` does not resume it.

Breaks promises 1 and 2.
Cause: the handover's Stop sets `stop_wanted_`, and only an abort clears it (supervisor.cc:64). Both the correction
(:221) and the alarm (:154) need it to be false. And nothing records that the image has changed, so even a
guest that was stopped again would be served from changed pages.
"""

import socket

from admitted_rig import *
from tests.integration.test_disobedient_guests import break_sockets
from tests.lab.fleet.messages import message


def resume(fleet, host):
    command = message("GuestCommand", run={}).SerializeToString()
    (path,) = fleet.hosts[host].run_dir.glob("guests/*/socket")
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as link:
        link.connect(str(path))
        link.send(command)
        link.recv(1 << 16)
        # A model guest obeys only its newest connection, so make the agent's the newest again.
        break_sockets(pid_of(fleet, host, "vm"))


def check():
    fleet = HeldFleet(["postcopy"])
    fleet.start()
    fleet.boot("vm", "r0h0", 64, pattern="uniform", accesses_per_s=500, write_percent=50)
    job = fleet.move("vm", "r1h0")
    cut = fleet.fault("cut", ("r0h0", "r1h0"))
    before = steps_of(fleet, "r0h0", "vm")
    if not CONTROL:
        resume(fleet, "r0h0")
    time.sleep(6)
    still_runs, more_steps = runs_on(fleet, "r0h0", "vm"), steps_of(fleet, "r0h0", "vm") - before
    alarm = "handed over" in fleet.concerns() or bool(fleet.feed.find("guest_trouble"))
    cut.end()
    fleet.release()
    until(lambda: fleet.get(f"jobs/{job}")["state"] in ENDED, "the job's end", 60)
    time.sleep(2)
    move, guest = fleet.get("migrations?vm=vm")["items"][0]["state"], state_of(fleet, "vm")
    bad_pages = fleet.hosts["r1h0"].verify("vm", 2, fleet.workloads["vm"]).get("bad_pages")
    story = (
        f"the source made {more_steps} steps after its commit; still running after 6 s: {still_runs}; alarm: {alarm}; "
        f"the move is {move}, the guest {guest}, and {bad_pages} pages are wrong"
    )
    return story if still_runs or (move == "completed" and bad_pages and not alarm) else say(story)


main(check)
