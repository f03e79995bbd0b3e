"""The checker knows of the management network, and of cross traffic."""

import pytest
from pytest import approx

from tests.lab.check.story import DESTINATION, SOURCE, Story


@pytest.fixture
def story(tmp_path):
    begun = Story(tmp_path)
    begun.scenario["fleet"] |= {"fallback_mbit": 100}
    begun.arrive()
    return begun


def test_a_move_that_goes_round_is_timed_from_the_faults_start(story):
    story.fault("switch_reboot", "r0", 102, 127)
    story.log(102.02, "progress", data_pages=10, data_pages_arrived=5)
    story.arrive(waits=[(102.05, 102.25)])
    story.resume(102.1, 102.2)
    report = story.finish(110, epoch=2)
    assert report["violations"] == [] and report["false_pauses"] == 0
    assert (report["resume_s"]["max"], report["unblock_s"]["max"]) == approx((0.2, 0.25))


def test_a_move_may_not_wait_for_the_main_network(story):
    story.fault("switch_reboot", "r0", 102, 127)
    story.resume(103.5, 127.1)
    assert "had not resumed 25.1 s" in story.finish(128, epoch=2)["violations"][0]


def test_a_move_that_has_not_committed_may_wait_for_it(story):
    story.log(80, "precopy_started")
    story.log(80, "flowing")
    story.fault("cut", "r0", 81, 100)
    story.resume(82.5, 100.2)
    story.kernel_sees(100.2, received=[[DESTINATION, SOURCE]])
    assert story.finish(102, epoch=2)["resume_s"]["max"] == approx(0.2)


@pytest.mark.parametrize("do", ["cut", "hang", "reset"])
def test_a_fault_on_the_network_that_it_does_not_use_gives_no_sample(story, do):
    story.fault(do, "r0", 102, 102.01 if do == "reset" else 130, network="fallback")
    story.log(105, "flowing")
    report = story.finish(131)
    assert report["violations"] == [] and report["resume_s"]["count"] == 0


def test_a_fault_on_both_networks_is_an_outage(story):
    story.fault("cut", "r0", 102, 127, network="both")
    story.resume(103.5, 127.1)
    assert story.finish(128, epoch=2)["resume_s"]["max"] == approx(0.1)


@pytest.mark.parametrize("resumed, ok", [(120.1, True), (140.1, False)])
def test_a_path_heals_with_the_first_of_its_networks(story, resumed, ok):
    story.fault("cut", "r0", 102, 140)
    story.fault("cut", "r1", 102.1, 120, network="fallback")
    story.arrive(waits=[(102.05, resumed)])
    story.resume(103.5, resumed)
    report = story.finish(141, epoch=2)
    assert report["ok"] == ok and report["resume_s"]["max"] == approx(resumed - 120)


def test_the_bound_allows_for_the_management_network(story):
    story.fault("cut", SOURCE, 99, 150)
    story.fault("cut", SOURCE, 99, 100, network="fallback")
    assert story.finish(110)["link_bound_s"] == approx(8.389)


@pytest.mark.parametrize("sender, share", [(SOURCE, 0.5), (DESTINATION, None)])
def test_the_share_counts_only_the_same_link_and_the_same_time(story, sender, share):
    [receiver] = {SOURCE, DESTINATION} - {sender}
    story.scenario["fleet"]["cross_traffic"] = [{"from": sender, "to": receiver, "flows": 2}]
    for since, lane_bytes in ((100.5, 0), (102, 10**7), (103, 10**7), (104.5, 0)):
        lanes = [[SOURCE, DESTINATION, lane_bytes], [DESTINATION, SOURCE, 10**5]]
        moved = {"bytes": 4 * 10**7, "lanes": lanes}
        story.records.add("cross_traffic", index=0, since=since, time=since + 1, **moved)
    report = story.finish(105)
    assert (report["cross_traffic_share"], report["cross_flow_mbit"]) == (share, share and 160)
