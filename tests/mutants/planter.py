"""Works out the text of a tree with one bug in it. It never writes."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def plant(bug):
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
