def pytest_collection_modifyitems(items):
    """The longest go first, so that no worker is left running one alone at the end."""
    longest = ("a_minute", "sanitizers", "many_migrations")
    items.sort(key=lambda item: not any(part in item.nodeid for part in longest))
