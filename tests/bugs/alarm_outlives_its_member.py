"""Once the member that raised NOSPACE has restarted, `ferry-store clear-alarm` can't lift it, and the store takes no write for good.

Breaks P17 of tests/promises, and the runbook's "The store has raised an alarm".
Cause: etcd keeps an alarm under a member's id, and a member that restarts joins under a new one.
"""

from store_scenes import *


def check():
    store = working_store()

    def raise_alarm():
        with contextlib.suppress(OSError):
            member = store.call("s1", "maintenance/status", {})["header"]["member_id"]
            alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member}
            return store.call("s1", "maintenance/alarm", alarm)

    until(raise_alarm, "the alarm")
    joins = lambda: store.log("s1").read_text().count('"event":"learning"')
    before = joins()
    store.stop("s1")
    store.start("s1")
    until(lambda: joins() > before, "s1 to join anew", 60)
    until(lambda: len(re.findall("leader|follower", states(store))) == 3, "s1 to vote", 60)
    assert not store.try_write("s0")
    cleared = ferry_store("clear-alarm", *store.flags("s0"), code=None)
    if not within(20, lambda: store.try_write("s0")):
        return f"the store takes no write, and clear-alarm said: {cleared.stderr.strip()}"


main(check)
