"""What the reproducers about rolls share: a fleet whose patch command really reboots its hosts.

Each of them takes `control` as an argument, and then sets the same scene without the trigger.
"""

import sys
import time

from fleet import ENDED, Fleet, in_background, shell_script, until, within
from promise_scenes import all_hosts_heard, leader_of, write_rules

from tests.lab import sandbox

FORM = next((word for word in sys.argv[1:] if word != "control"), "")
BMC = sandbox.ROOT / "flashes"
# As the example command does, it finds nothing to do on a host that has the level.
PATCH = f"""
while test -e {BMC}/$1.busy; do sleep 0.05; done
if test "$(cat {sandbox.ROOT}/$1/patch-level)" != "$FERRY_PATCH_LEVEL"; then
  : >{BMC}/$1.busy
  echo "$FERRY_PATCH_LEVEL" >{BMC}/$1.draft && mv {BMC}/$1.draft {BMC}/$1.asked
  while test -e {BMC}/$1.busy; do sleep 0.05; done
fi
echo "ferry: no reboot is pending"
"""


class RolledFleet(Fleet):
    """`flashes` has the host, start, end and killed guests of each flash."""

    def __init__(self, patch_s=0.3, rules=None, flags=None, **more):
        BMC.mkdir()
        own = {
            "patch-command": shell_script("patch", PATCH),
            "rules-file": write_rules(**rules or {}),
        }
        super().__init__(flags=own | (flags or {}), **more)
        self.patch_s, self.flashes, self.after_flash = patch_s, [], lambda host: None
        in_background(self._serve)

    def _serve(self):
        while True:
            for request in BMC.glob("*.asked"):
                level = request.read_text().strip()
                request.unlink()
                in_background(self._answer, request.stem, level)
            time.sleep(0.02)

    def _answer(self, host, level):
        self.flashes.append(flash := {"host": host, "start": time.time()})
        flash["killed"] = self.flash(host, level)
        flash["end"] = time.time()
        self.after_flash(host)
        (BMC / f"{host}.busy").unlink()

    def flash(self, host, level):
        return self.reboot(host, level, self.patch_s)

    def job(self, kind, **request):
        return "jobs/" + self.post("jobs", kind=kind, **request)["id"]

    def roll(self, hosts=None, **request):
        return self.job(
            "rolling", hosts=hosts or list(self.hosts), **{"patch_level": "new"} | request
        )

    def outcome(self, job, seconds):
        """The job once it has ended or halted, or as it is after that time."""
        within(seconds, lambda: (now := self.get(job))["state"] in ENDED or now.get("halted"))
        return self.get(job)

    def elect(self):
        leader_of(self).restart()
        until(lambda: all_hosts_heard(self), "a leader that hears the hosts", 40)

    def where(self):
        return {host: self.processes_on(host) for host in self.hosts}

    def story(self, job):
        """Its state and reason, and why each of its guests waits."""
        job = self.get(job)
        waits = {one["vm"]: one["reason"] for one in job.get("waiting", [])}
        return f"{job['state']} ({job.get('reason', 'no reason')}){f'; {waits}' if waits else ''}"
