"""Copies a sandbox's logs out of it, since they would end with it."""

import contextlib
import os
import tempfile

VARIABLE = "FERRY_EVIDENCE"  # the folder that gets them; without it nothing is kept
# Nothing wider, since a test may have mounted a disk that hangs.
_PATTERNS = "history.jsonl", "records/*.jsonl", "records/logs/*", "store/*.log"
_MOST_BYTES = 8 << 20  # of each file's end


def keep(root):
    """It never fails, since that would hide the test's own error."""
    if not (parent := os.environ.get(VARIABLE)):
        return
    with contextlib.suppress(OSError):
        files = [path for pattern in _PATTERNS for path in root.glob(pattern) if path.is_file()]
        if not files:
            return
        os.makedirs(parent, exist_ok=True)
        folder = tempfile.mkdtemp(prefix="sandbox-", dir=parent)
        for path in files:
            copy = os.path.join(folder, path.relative_to(root))
            os.makedirs(os.path.dirname(copy), exist_ok=True)
            with open(path, "rb") as source, open(copy, "wb") as target:
                source.seek(max(0, path.stat().st_size - _MOST_BYTES))
                target.write(source.read(_MOST_BYTES))
