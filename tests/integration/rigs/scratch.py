"""Folders for a test's files. A store takes 0.4 GB, so they are kept only if something fails."""

import contextlib
import shutil

# A fixture is not told that its test has failed, so conftest.py lists such tests here.
failures = []


@contextlib.contextmanager
def kept_only_on_failure(folder):
    before = len(failures)
    print(f"If this fails, its files are in {folder}")
    yield folder
    if len(failures) == before:
        shutil.rmtree(folder, ignore_errors=True)
