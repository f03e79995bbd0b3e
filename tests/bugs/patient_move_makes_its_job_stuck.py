"""A job is called stuck while its move makes later passes at its link's full rate.

The leader counted only a page's first copy, so it saw no progress after the first pass.
"""

import time

from fleet import Fleet, main, until

STUCK_AFTER_S = 6


def check() -> str | None:
    fleet = Fleet(racks=1, host_link_mbit=100, flags={"stuck-after-s": STUCK_AFTER_S})
    fleet.start()
    fleet.boot("vm", "r0h0", 96, vcpus=1, pattern="uniform", write_percent=100, accesses_per_s=2600)
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"], mode="hybrid")["id"]
    until(lambda: fleet.feed.find("another_pass"), "the first pass to end", 60)
    began = time.monotonic()

    def stuck_or_done() -> str | None:
        now = fleet.get(f"jobs/{job}")
        return "stuck" if now.get("stuck") else "done" if now["state"] == "completed" else None

    if until(stuck_or_done, "the job to end", 90) == "stuck":
        return f"the job is called stuck after {len(fleet.feed.find('another_pass'))} passes"
    assert time.monotonic() - began > STUCK_AFTER_S, "the later passes were too short to tell"
    return None


main(check)
