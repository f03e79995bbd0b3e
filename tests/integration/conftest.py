LONGEST = "sanitizers a_minute test_audit forgotten_host a_job_for_a_rack many_migrations".split()


def pytest_collection_modifyitems(items):
    """The longest go first, so that no worker is left running one alone at the end."""
    items.sort(key=lambda item: not any(part in item.nodeid for part in LONGEST))
