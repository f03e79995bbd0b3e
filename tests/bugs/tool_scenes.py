"""What the reproducers about rolls without a patch command share: an operator who patches by hand.

Each of them takes `control` as an argument, and then sets the same scene without the trigger.
"""

import sys

from fleet import ENDED, Fleet, until, within

CONTROL = "control" in sys.argv
FORM = next((word for word in sys.argv[1:] if word != "control"), "")


def say(*words):
    print(*words, file=sys.stderr, flush=True)


class HandFleet(Fleet):
    """`flashed` has the hosts that the operator has patched, in order."""

    def __init__(self, **more):
        super().__init__(**more)
        self.flashed = []

    def fill(self, hosts=None):
        for host in hosts or self.hosts:
            self.boot(f"on-{host}", host, 4, accesses_per_s=20)

    def roll(self, hosts=("all",), **request):
        request = {"patch_level": "new"} | request
        return "jobs/" + self.post("jobs", kind="rolling", hosts=list(hosts), **request)["id"]

    def host(self, name):
        return self.get("hosts/" + name)

    def due(self):
        """As the runbook says: those that are listed as patching, and are safe to reboot."""
        listed = [host["id"] for host in self.get("hosts?state=patching")["items"]]
        return [name for name in listed if self.host(name)["safe_to_reboot"]]

    def flash(self, name, level="new"):
        boot = self.host(name)["incarnation"]
        assert not self.reboot(name, level), f"{name} had guests"
        self.flashed.append(name)
        until(lambda: self.host(name)["incarnation"] != boot, f"{name} to be back", 30)

    def patch_until(self, condition, seconds=60):
        """Patches each host that is due. Returns the condition's first true value, or None."""

        def step():
            if value := condition():
                return value
            for name in self.due()[:1]:
                self.flash(name)

        return within(seconds, step)

    def has_stopped(self, job):
        shown = self.get(job)
        return shown if shown["state"] in ENDED or shown["halted"] else None

    def why_unfinished(self, roll):
        """Patches each host that is due. Returns None once the roll has completed."""
        self.patch_until(lambda: self.has_stopped(roll), 180)
        if self.get(roll)["state"] != "completed":
            return (
                f"each host that was offered has been patched, and the roll is {self.story(roll)}"
            )

    def has_concern(self, kind):
        return any(one["kind"] == kind for one in self.get("status")["concerns"])

    def story(self, job):
        shown = self.get(job)
        return f"{shown['state']} ({shown.get('reason') or 'no reason'})"
