from bench import results
from bench.targets import Target, Times


def kept(tmp_path, *runs):
    path = tmp_path / "bench.csv"
    for commit, name, job_s, violations in runs:
        run = {"commit": commit, "case": "c", "system": name, "violations": violations}
        results.append(path, run | {"job_s": job_s})
    return results.Results(path)


def test_only_the_newest_commit_counts_however_good_an_older_one_was(tmp_path):
    found = kept(tmp_path, ("old", "ferry", 1, ""), ("new", "ferry", 3, ""))
    assert Target("c", "job_s", "best", 2).verdict(found) == "**missed**"


def test_the_yardstick_is_the_best_rival(tmp_path):
    found = kept(tmp_path, ("a", "qemu", 8, ""), ("a", "qemu-tls", 40, ""), ("a", "ferry", 3, ""))
    target = Target("c", "job_s", "median", Times(0.25, "qemu qemu-tls"))
    assert (target.limit(found)[0], target.verdict(found)) == (2, "**missed**")


def test_a_failed_run_meets_no_target(tmp_path):
    found = kept(tmp_path, ("a", "ferry", 1, ""), ("a", "ferry", None, "a guest, stranded"))
    assert Target("c", "job_s", "median", 2).verdict(found) == "**a run failed**"


def test_a_missing_yardstick_meets_no_target(tmp_path):
    found = kept(tmp_path, ("a", "ferry", 1, ""))
    assert Target("c", "job_s", "median", Times(1, "0.2")).verdict(found) == "not measured"


def test_a_share_must_reach_its_bound(tmp_path):
    run = {"commit": "a", "case": "c", "system": "ferry", "cross_traffic_share": 0.5}
    results.append(tmp_path / "bench.csv", run)
    found = results.Results(tmp_path / "bench.csv")
    verdicts = [Target("c", "cross_traffic_share", "median", b).verdict(found) for b in (0.4, 0.7)]
    assert verdicts == ["met", "**missed**"]
