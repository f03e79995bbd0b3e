"""The checker passes a good run, catches each kind of bad one, and gets its figures right."""

import pytest
from pytest import approx

from tests.lab.check.figures import PATHS, spread
from tests.lab.check.story import DESTINATION, SOURCE, Story


@pytest.fixture
def story(tmp_path):
    begun = Story(tmp_path)
    begun.arrive()
    return begun


def assert_broken(report, promise, words):
    assert not report["ok"] and not list(report["promises"].values())[promise - 1]
    assert any(words in sentence for sentence in report["violations"]), report["violations"]


def test_a_calm_move(story):
    story.arrive(waits=[(101.1, 101.101), (101.2, 101.203)])
    report = story.finish(102.4)
    assert report["violations"] == []
    assert report["guests"] == {"total": 1, "moved": 1, "verified": 1, "lost": 0, "stranded": 0}
    assert report["stall_s"]["mean"] == report["calm_stall_s"]["mean"] == approx(0.006)
    assert report["blackout_ms"]["max"] == approx(2)
    assert report["fault_wait_us"]["max"] == approx(3000)
    assert report["split_s"]["max"] == approx(1.4)
    assert report["lost_time_s"] == report["any_vcpu_stall_s"] == report["stall_s"]
    assert report["peak_split"] == 1
    assert report["link_bound_s"] == approx(1.049)
    assert {path.split(".")[0] for path in PATHS} <= report.keys()


def test_a_cut_is_kept_out_of_the_calm_figures(story):
    story.fault("cut", SOURCE, 101.5, 106.5)
    story.arrive(waits=[(101.1, 101.101), (101.6, 106.9)])
    story.resume(103, 106.8)
    report = story.finish(107.5, epoch=2)
    assert report["violations"] == []
    assert (report["resume_s"]["max"], report["unblock_s"]["max"]) == approx((0.3, 0.4))
    assert (report["stall_s"]["max"], report["calm_stall_s"]["max"]) == approx((5.303, 0.003))
    assert report["fault_wait_us"]["count"] == 1
    assert (report["pauses"], report["peak_paused"], report["false_pauses"]) == (1, 1, 0)


def test_a_black_hole_is_an_outage(story):
    story.fault("black_hole", "r1", 102, 105, mtu=1400)
    story.resume(103, 115.1)
    report = story.finish(116, epoch=2)
    assert report["false_pauses"] == 0
    assert_broken(report, 4, "10.1 s after")


def test_the_bound_allows_for_faults_on_the_link(story):
    story.fault("switch_reboot", "r0", 100.49, 105.5)
    story.fault("slow", SOURCE, 100.49, 150, mbit=400)
    assert story.finish(107)["link_bound_s"] == approx(5.5 + 2 * 0.5486, abs=0.001)


def test_a_pause_with_no_fault_on_its_path_is_false(story):
    story.fault("cut", "c0", 101.5, 106.5)
    story.resume(103, 103.5)
    assert story.finish(104, epoch=2)["false_pauses"] == 1


def test_a_source_that_runs_again(story):
    story.guest(SOURCE, 1, [(90, 101), (105, None)], steps=(0, 50))
    assert_broken(story.finish(106), 1, "ran on r0h0 after it had started on r1h0")


def test_a_start_from_an_older_state(story):
    story.arrive(first_step=49)
    assert_broken(story.finish(102), 1, "but started on r1h0 at [49]")


def test_wrong_memory(story):
    assert_broken(story.finish(102, replay={"ok": False}), 2, "differs from the replay")


def test_a_guest_that_vanishes(story):
    report = story.end_job(102)
    assert_broken(report, 2, "stranded")
    assert report["guests"]["stranded"] == 1


def test_a_move_that_runs_out_of_time_fails_the_run_but_breaks_no_promise(story):
    story.alive(DESTINATION, 2, {"ok": False, "error": "the guest is still missing pages"})
    report = story.end_job(199, job_ended=False)
    assert report["violations"] == ["the job had not ended after 99 s"]


def test_wrong_memory_breaks_the_promise_even_in_a_job_that_ran_out_of_time(story):
    story.alive(DESTINATION, 2, {"ok": False, "bad_pages": 1})
    assert_broken(story.end_job(199, job_ended=False), 2, "differs from the replay")


@pytest.mark.parametrize("said_s, ok", [(0.7, False), (0.9, True), (1.2, True), (1.3, False)])
def test_the_reported_stall_must_be_near_the_true_one(story, said_s, ok):
    story.arrive(waits=[(101.1, 102.1)])
    story.reported_stall_s = said_s
    report = story.finish(102.4)
    assert (report["ok"], report["reported_stall_s"]["mean"]) == (ok, said_s)


def test_pages_of_an_old_epoch(story):
    story.resume(102, 103)
    story.log(104, "flowing", epoch=1)
    assert_broken(story.finish(105, epoch=2), 3, "was flowing in epoch 1")


@pytest.mark.parametrize("epochs", [[1], [2, 2]])
def test_an_epoch_that_is_used_twice(story, epochs):
    for epoch in epochs:
        story.log(103, "reconciled", epoch, bytes=100)
    assert_broken(story.finish(105, epoch=2), 3, "used before")


def test_an_epoch_that_was_given_up_before_it_was_agreed(story):
    for time, event in enumerate(["flowing", "paused", "reconciled"], 102):
        story.log(time, event, epoch=2, bytes=100)
    assert_broken(story.finish(105, epoch=2), 3, "used before")


def test_pages_may_flow_before_a_full_map_is_agreed(story):
    story.log(103, "flowing", epoch=2)
    story.log(103.1, "reconciled", epoch=2, bytes=100)
    assert story.finish(105, epoch=2)["violations"] == []


def test_stale_frames_that_are_not_counted(story):
    story.log(102, "stale_frame", epoch=2, frame_epoch=1)
    assert_broken(story.finish(105, epoch=2), 3, "without counting")


@pytest.mark.parametrize("asked, counted, ok", [(102.5, 1, True), (104, 1, False), (104, 2, True)])
def test_a_counter_covers_what_was_rejected_before_it_was_read(story, asked, counted, ok):
    for time in (102, 103):
        story.log(time, "stale_frame", epoch=2, frame_epoch=1)
    counters = {"stale_frames_rejected": counted}
    story.records.add("counters", time=asked, host=DESTINATION, pid=1, counters=counters)
    assert story.finish(105, epoch=2)["ok"] == ok


def test_a_slow_resume(story):
    story.fault("cut", "r1", 102, 105)
    story.resume(103, 115.1)
    assert_broken(story.finish(116, epoch=2), 4, "10.1 s after")


@pytest.mark.parametrize(
    "cap_mbit, slowed, ok", [(None, False, False), (10, False, True), (None, True, True)]
)
def test_a_crawl_is_no_resume_unless_a_cap_or_the_link_explains_it(story, cap_mbit, slowed, ok):
    story.scenario["job"] |= {"bandwidth_mbit": cap_mbit} if cap_mbit else {}
    story.fault("cut", "r1", 102, 105)
    if slowed:
        story.fault("slow", SOURCE, 102, 165, mbit=10)
    story.resume(103, 105.1)
    for step in range(1, 65):
        story.log(105 + step, "progress", 2, data_pages=25600, data_pages_arrived=400 * step)
    report = story.finish(170, epoch=2)
    assert report["ok"] == ok == all("only crawled" not in s for s in report["violations"])


@pytest.mark.parametrize("pages_per_s, ok", [(400, False), (4000, True)])
def test_a_crawl_after_a_handover_counts_pages_that_arrive_again(story, pages_per_s, ok):
    story.log(100.6, "precopy_started")
    story.log(100.9, "progress", data_pages=25600, data_pages_arrived=25600, pages_installed=25600)
    story.fault("cut", "r1", 102, 105)
    story.resume(103, 105.1)
    for step in range(1, 25):
        story.log(105 + step, "flowing", 2, pages_installed=25600 + pages_per_s * step)
    report = story.finish(130, epoch=2)
    assert report["ok"] == ok == all("only crawled" not in s for s in report["violations"])


@pytest.mark.parametrize("was_hit_too", [False, True])
def test_a_resume_while_a_reset_is_still_landing(story, was_hit_too):
    story.fault("reset", "r1", 102, 102.01)
    story.log(102.001, "paused")
    story.log(102.005, "reconciled", epoch=2, bytes=100)
    story.log(102.006, "flowing", epoch=2)
    if was_hit_too:
        story.resume(112, 113, epoch=3)
    assert story.finish(120, epoch=2 + was_hit_too)["ok"] != was_hit_too


def test_no_resume_at_all(story):
    story.fault("cut", (SOURCE, DESTINATION), 102, 105)
    assert_broken(story.end_job(150), 4, "95.0 s after")


def test_a_hang_is_timed_from_its_start_to_a_new_epoch(story):
    story.fault("hang", "r0", 102, 130)
    story.log(102.02, "progress", data_pages=10, data_pages_arrived=5)
    story.resume(103.5, 113)
    assert_broken(story.finish(114, epoch=2), 4, "11.0 s after")


def test_a_hang_too_short_for_a_pause_is_timed_to_the_next_page(story):
    story.fault("hang", "r0", 102, 102.4)
    story.log(102.02, "progress", data_pages=10, data_pages_arrived=5)
    story.log(102.5, "flowing")
    assert story.finish(130)["resume_s"]["max"] == approx(0.5)


@pytest.mark.parametrize("given_up", [103.5, 112])
def test_the_last_bytes_of_a_hung_channel_that_is_given_up_are_no_resume(story, given_up):
    story.fault("hang", "r0", 102, 103.4)
    story.log(103.45, "flowing")
    story.resume(given_up, 113)
    assert_broken(story.finish(114, epoch=2), 4, "11.0 s after")


def test_an_epoch_that_began_as_a_hang_landed_and_slept_through_it(story):
    story.fault("hang", "r0", 102, 130)
    story.resume(102.001, 102.005)
    story.log(130.1, "flowing", epoch=2)
    assert_broken(story.finish(131, epoch=2), 4, "28.1 s after")


def test_a_crash_is_timed_from_the_new_agent(story):
    story.fault("crash", SOURCE, 102, 104)
    story.log(104.5, "up", role="source")
    story.resume(102.1, 105)
    assert story.finish(106, epoch=2)["resume_s"]["max"] == approx(0.5)


def test_overlapping_faults_and_early_breaks_give_one_sample(story):
    story.fault("cut", SOURCE, 102, 110)
    story.fault("pause", DESTINATION, 108, 120)
    story.fault("cut", SOURCE, 129, 140)
    story.resume(103, 141)
    assert story.finish(142, epoch=2)["resume_s"] == spread([1])


def test_a_late_break_does_not_hide_a_missing_resume(story):
    story.fault("cut", SOURCE, 102, 110)
    story.fault("cut", SOURCE, 121, 122)
    story.resume(103, 123)
    assert_broken(story.finish(124, epoch=2), 4, "13.0 s after")


def test_guessed_memory(story):
    story.arrive(bad_pages=1)
    assert_broken(story.finish(102), 5, "guessed memory")


@pytest.mark.parametrize("host", [SOURCE, DESTINATION])
def test_a_true_loss(story, host):
    story.fault("power_off", host, 101.5)
    story.answer(104, "lost", DESTINATION)
    report = story.end_job(104)
    assert report["violations"] == []
    assert report["lost_report_s"]["max"] == approx(2.5)


def test_a_true_loss_where_none_is_allowed(story):
    story.scenario["expect"]["lost"] = "none"
    story.fault("kill_guest", DESTINATION, 101.5, 101.6, killed=[[DESTINATION, "vm0"]])
    story.answer(104, "lost", DESTINATION)
    assert story.end_job(104)["violations"] == ["1 guests were reported lost, and none may be"]


def test_a_loss_from_silence(story):
    story.fault("switch_reboot", "r0", 101.5, 199)
    story.answer(150, "lost", DESTINATION)
    assert_broken(story.end_job(150), 5, "no fault had destroyed")


def test_a_loss_of_a_source_that_was_no_longer_needed(story):
    story.log(102, "finished")
    story.fault("power_off", SOURCE, 102.1)
    story.answer(104, "lost", DESTINATION)
    assert_broken(story.end_job(104), 5, "no fault had destroyed")


def test_a_loss_of_a_destination_before_the_commit(story):
    story.fault("power_off", DESTINATION, 100.7)
    story.answer(104, "lost", DESTINATION)
    assert_broken(story.end_job(104), 5, "no fault had destroyed")


def test_a_loss_that_is_never_reported(story):
    story.fault("power_off", SOURCE, 101.5)
    assert_broken(story.end_job(150), 5, "was not reported lost")


def test_a_lost_guest_that_runs_on(story):
    story.fault("power_off", SOURCE, 101.5)
    story.answer(104, "lost", DESTINATION)
    story.alive(DESTINATION, 2)
    assert_broken(story.end_job(104), 5, "still runs on r1h0")


def test_an_orphan_that_is_blocked_but_was_never_halted(story):
    story.arrive(blocked_since=102, last_access=102)
    story.fault("power_off", SOURCE, 101.5)
    story.log(104, "orphaned", result="lost")
    story.answer(104, "lost", DESTINATION)
    story.alive(DESTINATION, 2)
    assert_broken(story.end_job(104), 5, "still runs on r1h0")


@pytest.mark.parametrize("agent_crashes", [False, True])
@pytest.mark.parametrize("sparse", [False, True])
def test_a_killed_source_explains_no_loss(story, agent_crashes, sparse):
    story.scenario["guests"][0]["huge_pages"] = not sparse
    story.fault("kill_guest", SOURCE, 101.5, 101.5, killed=[[SOURCE, "vm0"]])
    if agent_crashes:
        story.fault("crash", SOURCE, 102, 103)
    story.answer(104, "lost", DESTINATION)
    violations = story.end_job(104)["violations"]
    assert any("no fault had destroyed" in sentence for sentence in violations)


def test_conduct(story):
    story.scenario["faults"] = [{"when": {"at_s": 1}, "do": "reset", "target": "r0"}]
    story.scenario["expect"] |= {"at_most": {"split_s.max": 0.5}, "at_least": {"pauses": 1}}
    story.records.add("exits", program="c0", status=-6)
    story.records.add("job", time=101, state="forgotten")
    story.records.add("patches", host=SOURCE, began=101.5, guests=["vm0"])
    story.answer(100.9, "running", DESTINATION)
    story.alive(SOURCE, 1)
    assert story.finish(102)["violations"] == [
        "the program of c0 exited by itself, with status -6",
        "the store forgot the job, though a majority of its disks were intact",
        "r0h0 was called safe to reboot while it held vm0",
        "an image of vm0 was left behind on r0h0",
        "the API said that vm0 ran on r1h0, where it had not started",
        "fault 0 (reset) never fired",
        "split_s.max is 1.0, and should be at most 0.5",
        "pauses is 0, and should be at least 1",
    ]


def test_a_ceiling(story):
    story.scenario["job"]["max_per_host"] = 1
    story.log(101.5, "started", migration="m2")
    assert "2 migrations were in flight to r1h0" in " ".join(story.finish(102)["violations"])


def test_percentiles_are_by_nearest_rank():
    assert spread(range(1, 201)) == {
        "count": 200,
        "mean": 100.5,
        "p50": 100,
        "p99": 198,
        "max": 200,
    }
