import os

import pytest

from tests.integration.rigs import scratch

# Not `long`, but slow enough that a worker would be left running one alone if they came last.
SLOW = (
    "a_job_for_a_rack many_migrations test_cpu_budget test_real_vms test_store test_upgrade".split()
)


def pytest_collection_modifyitems(items):
    """Puts the longest tests first, and skips the `long` ones if ./dev test asks for that."""
    items.sort(key=lambda item: (not is_long(item), not any(part in item.nodeid for part in SLOW)))
    if os.environ.get("FERRY_SKIP_LONG"):
        for item in filter(is_long, items):
            item.add_marker(
                pytest.mark.skip("too long for a small machine; ./dev test all runs it")
            )


def is_long(item):
    return item.get_closest_marker("long") is not None


def pytest_runtest_logreport(report):
    if report.failed:
        scratch.failures.append(report.nodeid)


@pytest.fixture
def tmp_path(tmp_path):
    with scratch.kept_only_on_failure(tmp_path):
        yield tmp_path
