from pytest import approx

from tests.lab.share.clock import Correction


def sample(time, behind_s, doubt_s):
    return {"time": time, "behind_s": behind_s, "doubt_s": doubt_s}


def test_a_drifting_clock_is_followed_by_its_best_samples():
    clock = Correction([sample(100, 0.02, 0.001), sample(101, 0.5, 0.4), sample(140, 0.06, 0.002)])
    assert [clock.seconds(t) - t for t in (0, 120, 999)] == approx([0.02, 0.04, 0.06])
    assert clock.doubt_s == 0.002


def test_never_stays_never():
    assert Correction([sample(100, 0.02, 0.001)]).nanoseconds(0) == 0
