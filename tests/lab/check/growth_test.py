"""The checker distinguishes a leak from a load that comes and goes."""

from types import SimpleNamespace

from tests.lab.check import growth


def judge(rss_mib, descriptors, guests=lambda _: 0):
    usage = [
        {"time": t, "machine": "c0", "pid": 1, "guest_count": guests(t)}
        | {"rss_kib": 1024 * rss_mib(t), "descriptors": descriptors(t)}
        for t in range(400)
    ]
    history = SimpleNamespace(read=lambda _: usage, job_start=0)
    return list(growth.breaches(growth.measure(history)))


def test_a_history_that_fills_up_and_a_load_that_swings():
    assert judge(lambda t: 30 + min(t, 150), lambda t: 30 + t % 100) == []


def test_memory_that_leaks():
    assert "grew from" in judge(lambda t: 30 + t / 10, lambda _: 30)[0]


def test_descriptors_that_leak():
    assert "descriptors" in judge(lambda _: 30, lambda t: 30 + t % 20 + t // 3)[0]


def test_a_host_that_gains_guests_hides_no_leak():
    guests = lambda t: t // 20
    assert judge(lambda _: 30, lambda t: 30 + 5 * guests(t), guests) == []
    assert "descriptors" in judge(lambda _: 30, lambda t: 30 + 5 * guests(t) + t // 3, guests)[0]
