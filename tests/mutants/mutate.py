"""Computes the source files as they would be with one bug in them. It writes nothing."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def mutate(bug):
    """The new text of each file that the bug changes."""
    texts = {}
    for name, old, new in bug.edits:
        pattern = r"\s*".join(map(re.escape, "".join(old.split())))
        text = texts.get(name) or (ROOT / name).read_text()
        texts[name], count = re.subn(pattern, lambda _: new, text)
        if count != 1:
            raise LookupError(
                f"{bug.name}: {name} has '{old}' {count} times; see tests/mutants/bugs.py"
            )
    return texts
