"""Promise 4 is judged by what the guest and the kernel saw, whatever the agents say."""

import pytest
from pytest import approx

from tests.lab.check.story import DESTINATION, SOURCE, Story

MAPPED = {"mapped": [[DESTINATION, "vm0", 2]]}
RECEIVED = {"received": [[DESTINATION, SOURCE]]}


@pytest.fixture
def story(tmp_path):
    """The path is cut from 102 s to 105 s, and the agent says that pages flow at 105.1 s."""
    begun = Story(tmp_path)
    begun.arrive()
    begun.fault("cut", "r1", 102, 105)
    begun.honest = False
    begun.resume(103, 105.1)
    begun.honest = True
    return begun


def only_violation(report):
    [sentence] = report["violations"]
    return sentence


def test_the_log_gives_the_exact_moment_if_the_kernel_agrees(story):
    story.kernel_sees(105.11, **MAPPED)
    assert story.finish(110, epoch=2)["resume_s"]["max"] == approx(0.1)


@pytest.mark.parametrize(
    "time, seen",
    [(104, MAPPED), (105.1, {"mapped": [[DESTINATION, "vm1", 7]]}), (105.1, RECEIVED)],
    ids=["before the heal", "another guest", "bytes that were never mapped"],
)
def test_a_resume_that_only_the_agent_saw(story, time, seen):
    story.kernel_sees(time, **seen)
    assert "had not resumed 15.0 s after" in only_violation(story.finish(120, epoch=2))


def test_an_earlier_guest_of_the_same_name_is_no_evidence(story):
    story.guest(DESTINATION, 7, [(50, 60)], steps=(0, 5))
    story.records.add("births", time=70, vm="vm0", seed=1)
    story.kernel_sees(105.11, gone=[[DESTINATION, "vm0", 7]], mapped=[[DESTINATION, "vm0", 7]])
    violations = story.finish(120, epoch=2)["violations"]
    assert any("had not resumed 15.0 s after" in sentence for sentence in violations)


def test_a_gap_in_the_kernels_view_excuses_nothing(story):
    story.records.add("kernel_view", since=105, time=119, **MAPPED)
    assert "had not resumed 12.0 s after" in only_violation(story.finish(120, epoch=2))


def test_before_the_guest_starts_its_lanes_are_evidence(story):
    story.guest(SOURCE, 1, [(90, 119)], steps=(0, 50))
    story.guest(DESTINATION, 2, [(119.002, None)], (50, 90))
    story.kernel_sees(106, **RECEIVED)
    assert story.finish(120, epoch=2)["resume_s"]["max"] == approx(1.02)


def test_the_end_of_the_sources_image_is_evidence(story):
    story.honest = False
    story.kernel_sees(107, gone=[[SOURCE, "vm0", 1]])
    assert story.finish(107, epoch=2)["resume_s"]["max"] == approx(2.02)


def test_a_vcpu_that_runs_again_is_evidence(story):
    story.arrive(waits=[(102.1, 105.3)])
    assert story.finish(120, epoch=2)["resume_s"]["max"] == approx(0.3)


@pytest.mark.parametrize("breaks_again", [False, True])
def test_a_guest_that_stays_blocked_while_pages_flow(story, breaks_again):
    story.kernel_sees(105.1, **MAPPED)
    story.arrive(waits=[(102.1, 120)])
    if breaks_again:
        story.fault("cut", "r1", 117, 118)
    assert "still blocked 15.0 s after" in only_violation(story.finish(121, epoch=2))


def test_a_vcpu_that_never_runs_again(story):
    story.arrive(blocked_since=102.1)
    assert "still blocked 95.0 s after" in only_violation(story.finish(106, epoch=2))


def test_a_freeze_that_begins_after_the_heal(story):
    story.arrive(waits=[(102.1, 105.1), (105.2, 120.2)])
    assert "frozen for 15.0 s" in only_violation(story.finish(121, epoch=2))


def test_a_long_outage_excuses_a_long_wait(story):
    story.fault("cut", "r1", 106, 130)
    story.arrive(waits=[(102.1, 105.1), (106.1, 130.1)])
    assert story.finish(131, epoch=2)["violations"] == []
