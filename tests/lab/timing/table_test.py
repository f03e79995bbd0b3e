"""The table, on hand-written records whose answers are known."""

import json

import pytest

from tests.lab.check.history import History
from tests.lab.check.story import DESTINATION, SOURCE, Story
from tests.lab.timing import hosts, limit, table


def note(story, name, time, **fields):
    with open(story.records.log_path(name), "a") as log:
        print(json.dumps({"time_ns": round(time * 1e9)} | fields), file=log)


def rows(story):
    lines = table.markdown(story.records).splitlines()
    return {cells[1]: cells[2:-1] for line in lines if (cells := f" {line} ".split(" | "))[1:]}


@pytest.fixture
def story(tmp_path):
    """The source begins at 100.1 s, offers at 100.2, sends from 101, and is paused from 102 to 107."""
    story = Story(tmp_path)
    note(story, "c0", 100.1, event="host", state="draining", host=SOURCE)
    story.log(100.2, "offered", role="source")
    story.arrive()
    story.fault("cut", SOURCE, 101.5, 106.5)
    story.resume(102, 107)
    return story


def test_every_moment_of_an_emptying_host_counts_once(story):
    note(story, SOURCE, 108.1, event="safe_to_reboot")
    story.finish(108)
    (host,) = hosts.read(History(story.records), story.records)
    assert host.doings_s(200) == pytest.approx(
        {
            hosts.SENDING: 2,
            hosts.WASTED: 0,
            hosts.PAUSED: 5,
            hosts.PREPARED: 0.5,
            hosts.RESERVING: 0.3,
            hosts.UNORDERED: 0.2,
        }
    )
    found = rows(story)
    assert found["were empty"] == ["8.1, 8.1, 8.1"]
    assert found["its Mbit/s while it copies: median, slowest 10%"] == ["419, 419"]
    assert found[SOURCE][-1] == "paused by a fault: 5.0 s"


def test_a_job_that_never_ends_still_gets_its_table(story):
    story.log(110, "ended", role="source", result="aborted")
    story.end_job(150, job_ended=False)
    found = rows(story)
    assert found["the job, s"] == ["50.0, and not ended"]
    assert found["were empty"] == ["never, never, never"]
    assert found["moves for each guest; aborted"] == ["0.00; 1 of 1"]
    assert "8% sending for a move that was aborted" in found["they were"][0]


def test_a_reboot_of_the_machine_does_not_spoil_the_count_of_its_cores(story):
    for time, computing, idle in (101, 50, 900), (102, 51, 903), (104, 0, 1), (105, 1, 4):
        story.records.add(
            "cores", time=time, address="", used_s={"computing": computing, "idle": idle}
        )
    story.finish(108)
    assert rows(story)["their machines' cores"] == ["25% computing; 75% idle"]


@pytest.mark.parametrize(
    "guests, down, seconds",
    [
        (10, 10, 10 * 100 * 2**20 * 8e-6 / (5 * 800) + 5),  # half of the hosts send
        (90, 10, 90 * 100 * 2**20 * 8e-6 / (1000 / 550 * 800) + 5),  # room for under two
        (10, 1, 10 * 5),  # the patches, one after another
    ],
)
def test_the_limit_of_a_roll_is_its_largest_bound(story, guests, down, seconds):
    story.scenario["fleet"] |= {"hosts_per_rack": 5, "host_memory_mib": 1000}
    story.scenario["guests"] = [{"count": guests, "memory_mib": 100}]
    story.scenario["job"] = {"kind": "rolling", "hosts": ["all"], "max_hosts_down": down}
    story.fault("cut", [SOURCE, DESTINATION], 101, 107.9)  # one path stops no host
    story.finish(108)
    least = limit.of(History(story.records))
    assert (least.seconds, least.outage_s) == pytest.approx((seconds, 4.99))
