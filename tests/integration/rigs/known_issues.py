"""Open bugs that a test of something else meets now and then."""

import json

import pytest

# The scenarios in which journal/bugs/transport-crawl.md has been seen.
_MAY_CRAWL = ("storm-thinnest", "storm-thin-resets", "storm-giants")


def expect_failure_if_moves_only_crawled(report_path):
    """Any other violation, beside that one or alone, still fails the test."""
    report = json.loads(report_path.read_text() or "{}") if report_path.exists() else {}
    violations = report.get("violations")
    if violations and report["name"] in _MAY_CRAWL and all("only crawled" in v for v in violations):
        pytest.xfail(f"a known issue: {violations[0]}")
