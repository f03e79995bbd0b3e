"""A roll and a move wait for each other for ever.

Breaks P167: a job that can't go on says so, and ends.

Scene: no guest may go to the roll's canary, so it gives way to a host that can't be emptied. One of that host's guests avoids canaries, and a move of it
waits for the canary to pass. The roll waits for that move. With `control` there is no move.
"""

from fleet import ENDED, main, until, within
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    policy = {"name": "gold", "selector": "name=gold", "never_canary": True}
    fleet = RolledFleet(racks=1, hosts_per_rack=2, rules={"policies": [policy]})
    fleet.start()
    fleet.boot("gold", "r0h1", 4)
    fleet.boot("web", "r0h1", 4, more={"host_selector": "name=r0h1"})
    jobs = []

    def move_gold(host):
        if not CONTROL:
            jobs.append(fleet.job("migrate", vm="gold"))

    fleet.after_flash = move_gold  # the patch command ends only after that
    jobs.append(fleet.roll(soak_s=1, must_fit=False))
    until(lambda: len(jobs) == 2 - CONTROL, "the canary's patch", 30)
    if not within(60, lambda: all(fleet.get(job)["state"] in ENDED for job in jobs)):
        return f"after 60 s the jobs are {[fleet.story(job) for job in jobs]}"


if __name__ == "__main__":
    main(check)
