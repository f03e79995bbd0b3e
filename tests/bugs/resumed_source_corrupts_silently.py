"""A source's guest is resumed after the commit. It runs on both hosts, the move is `completed` with wrong memory,
and nothing is logged or shown.

Something other than Ferry tells the handed-over guest to run during a cut, as `cont` or `virsh resume` would.
protocol.md's table says that a committed guest is kept stopped, runbook.md:120 that "the agent stops it again", and
journal/obeying-guests.md:62 that it does so "within a second and raises the alarm". It does neither.
Today only the host's root can give that command. Under libvirt, anyone who may resume a domain can.
The guest must be stopped again, the alarm raised, and the move not completed, with no changed page served.

    control  does not resume it
    unseen   resumes it while its agent is down, and kills it before the next agent starts
    early    resumes it before the destination has started it, so it can be given back
    late     resumes it once the destination has every page. That guest is sound and stays, but the operator must be told
             With `strict` too, the move must not be called completed

Breaks promises 1 and 2.
Cause: the handover's Stop sets `stop_wanted_`, and only an abort clears it (supervisor.cc:64). Both the correction
(:221) and the alarm (:154) need it to be false. And nothing records that the image has changed, so even a
guest that was stopped again would be served from changed pages.
"""

import signal
import socket

from admitted_rig import *
from tests.lab.fleet.messages import message


def resume(fleet, host):
    command = message("GuestCommand", run={}).SerializeToString()
    (path,) = fleet.hosts[host].run_dir.glob("guests/*/socket")
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as link:
        link.connect(str(path))
        link.send(command)
        link.recv(1 << 16)


def make_it_run(fleet, steps_before):
    """Its agent may stop it again before it has made a step, so once may not be enough."""
    has_run = lambda: steps_of(fleet, "r0h0", "vm") > steps_before + 20
    until(lambda: has_run() or resume(fleet, "r0h0"), "the guest to run", 30)


def check_late():
    fleet = HeldFleet(["finish"])
    fleet.start()
    fleet.boot("vm", "r0h0", 16, pattern="uniform", accesses_per_s=500, write_percent=50)
    job = fleet.move("vm", "r1h0")
    before = steps_of(fleet, "r0h0", "vm")

    def run_it():
        make_it_run(fleet, before)
        fleet.release()

    crash_agent(fleet, "r0h0", run_it)
    until(lambda: fleet.get(f"jobs/{job}")["state"] in ENDED, "the job's end", 60)
    until(lambda: not fleet.processes_on("r0h0"), "the source's copy to end", 60)
    assert fleet.hosts["r1h0"].verify("vm", 2, fleet.workloads["vm"])["ok"]
    if not within(20, lambda: events(fleet, "kind=vm&state=ran_twice")):
        return "the guest ran on both hosts, and no event says so"
    if "strict" in sys.argv and fleet.get("migrations?vm=vm")["items"][0]["state"] == "completed":
        return "the guest ran on both hosts, and its move is still called completed"
    if "strict" in sys.argv:
        fleet.controllers["c0"].crash()()
        listed = lambda state: fleet.get(f"migrations?state={state}")["items"]
        assert len(listed("ran_twice")) == 1 and not listed("completed")
        assert state_of(fleet, "vm") != "lost"


def check():
    early, unseen = "early" in sys.argv, "unseen" in sys.argv
    fleet = HeldFleet(["handover" if early else "postcopy"])
    fleet.start()
    fleet.boot("vm", "r0h0", 64, pattern="uniform", accesses_per_s=500, write_percent=50)
    job = fleet.move("vm", "r1h0")
    if not early:
        fleet.feed.wait("started", host="r1h0")
    cut = fleet.fault("cut", ("r0h0", "r1h0"))
    before, pid = steps_of(fleet, "r0h0", "vm"), pid_of(fleet, "r0h0", "vm")

    def run_it():
        make_it_run(fleet, before)
        if unseen:
            os.kill(pid, signal.SIGKILL)

    if not CONTROL:
        crash_agent(fleet, "r0h0", run_it) if unseen else run_it()
    still_runs = not within(6, lambda: not runs_on(fleet, "r0h0", "vm"))
    more_steps = steps_of(fleet, "r0h0", "vm") - before
    alarm = bool(within(0 if CONTROL else 10, lambda: "handed over" in fleet.concerns()))
    cut.end()
    fleet.release()
    first_move = lambda: min(fleet.get("migrations?vm=vm")["items"], key=lambda m: m["started_at"])
    until(lambda: first_move()["state"] in ("completed", "aborted", "lost"), "the move's end", 60)
    until(lambda: fleet.get(f"jobs/{job}")["state"] in ENDED, "the job's end", 60)
    until(lambda: state_of(fleet, "vm") in ("running", "lost"), "the guest's fate", 60)
    move, guest = first_move()["state"], fleet.get("vms/vm")
    bad_pages = 0
    if guest["state"] == "running":
        verdict = fleet.hosts[guest["host"]].verify(
            "vm", guest["generation"], fleet.workloads["vm"]
        )
        bad_pages = verdict["bad_pages"] + len(verdict["bad_digests"])
    story = (
        f"the source made {more_steps} steps after its commit; still running after 6 s: {still_runs}; alarm: {alarm}; "
        f"the move is {move}, the guest {guest['state']} ({guest.get('reason')}), and {bad_pages} pages are wrong"
    )
    if CONTROL:
        right = move == "completed" and not alarm
    elif early:
        right = alarm and move == "aborted" and guest["state"] == "running"
    else:
        right = alarm and move == guest["state"] == "lost" and "handed over" in guest["reason"]
    return say(story) if right and not still_runs and not bad_pages else story


main(check_late if "late" in sys.argv else check)
