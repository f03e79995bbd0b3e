"""An uncordon that was answered with 200 is undone by the next change of leader, if its host was away for a moment.

The host's agent is being restarted while the operator uncordons it, and then the controller is restarted, as an upgrade does.
The host stays out of service for good, `ferry status` asks for no attention, and it is called safe to reboot again. With `calm`
as an argument the controller is left alone, and the host returns to service. With `patched`, the request is `ferry host patched`
in a roll that has no patch command. That is forgotten too, and the roll waits until the host's deadline. With `rebooting`, the host is off instead.

Breaks "never lose data that was confirmed as saved", openapi.yaml:63 ("Put the host back in service") and controller.md:135
(an answer is sent only when all that it could show is stored). fleet.md:173 admits it.
Cause: jobs.cc:328 keeps `reopen` only in the leader's memory, while the agent keeps its cordon in its run folder.
"""

from fleet import *


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("vm", "r0h0")
    verb = "patched" if "patched" in sys.argv else "uncordon"
    assert (
        fleet.ferry(
            "roll r0h0 --canary-hosts 0 --detach" if verb == "patched" else "evacuate r0h0"
        ).returncode
        == 0
    )
    until(lambda: fleet.get("hosts/r0h0")["safe_to_reboot"], "an empty host")
    away = fleet.fault("power_off" if "rebooting" in sys.argv else "crash", "r0h0")
    done = fleet.ferry(f"host {verb} r0h0")
    assert done.returncode == 0, done.text
    if "calm" not in sys.argv:
        fleet.controllers["c0"].restart()
    away.end()
    in_service = lambda: (host := fleet.get("hosts/r0h0"))["reachable"] and (
        host["state"] == "in_service" or host["patched"]
    )
    time.sleep(3)
    if not within(20, in_service):
        warned = "Nothing needs attention" not in fleet.concerns()
        return f"`ferry host {verb}` exited with 0 and said {done.text.strip()!r}; 20 s later the host is {fleet.get('hosts/r0h0')['state']}; `ferry status` warns: {warned}"


main(check)
