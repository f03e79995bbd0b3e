"""While a host's old cell has read the new hosts file and its new cell has not, the host and its guests exist nowhere (P105, P58, P36, P25).

`ferry evacuate RACK` exits with 0 although a guest runs on in that rack, lists lack both without a word, and the host gets 404.

Scene: the file gives r0h0 to cell1, and the controllers get their SIGHUP one after another. Only cell0's leader has had it so far.
With `control` all have had it.

Cause: the old cell sets the host aside (hosts_away_, cell_leader.cc), and only a question about one guest hears of that
(note_changes_of_cell). Surveys, lists and questions about the host don't.
"""

import signal

from admitted_rig import runs_on
from fleet import main, until
from promise_scenes import CONTROL, reload, say
from two_cells_rig import give_to, two_leaders


def check():
    fleet, leaders = two_leaders(racks=2, hosts_per_rack=3)
    fleet.boot("web", "r0h0")
    give_to("r0h0", "cell0", "cell1")
    fleet.controllers[leaders["cell0"]].process.send_signal(signal.SIGHUP)
    if CONTROL:
        reload(fleet)

    def is_set_aside():
        status, page = fleet.call("GET", "/v1/hosts?cell=cell0")
        return status == 200 and "r0h0" not in [host["id"] for host in page["items"]]

    until(is_set_aside, "cell0 to set r0h0 aside", 60)
    done = fleet.ferry("--retry-for 8 evacuate r0 --timeout 8")
    listed = fleet.ferry("--retry-for 3 vms")
    host = fleet.call("GET", "/v1/hosts/r0h0")[0]
    say(done.returncode, done.text, listed.returncode, listed.text, host)
    assert runs_on(fleet, "r0h0", "web") or done.returncode == 0
    faults = ["`ferry evacuate r0` exited with 0"] * (
        done.returncode == 0 and runs_on(fleet, "r0h0", "web")
    )
    faults += ["`ferry vms` exited with 0 without it"] * (
        listed.returncode == 0 and "web" not in listed.text
    )
    faults += ["its host got 404"] * (host == 404)
    if faults:
        return "web runs on r0h0, in rack r0, but " + ", and ".join(faults)


if __name__ == "__main__":
    main(check)
