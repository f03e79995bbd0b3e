"""Writes journal/bugs/README.md from the first lines of the files beside it."""

import re
from pathlib import Path

FOLDER = Path(__file__).parent.parent / "journal/bugs"
HEAD = """# Bugs

One file for each bug that was found in version 0.2 or since: how it showed, its cause, its fix, its test, and what the fix cost.
[tests/bugs](../../tests/bugs/README.md) has most of the reproducers. `tools/index_bugs.py` writes this index.
"""


def main():
    rows = {"Open": [], "Partly fixed": [], "Fixed": [], "Not a bug": []}
    for path in sorted(set(FOLDER.glob("*.md")) - {FOLDER / "README.md"}):
        title, _, status = path.read_text().splitlines()[:3]
        name, _, sentence = title.removeprefix("# ").partition(": ")
        state = re.match(rf"\*\*({'|'.join(rows)})", status)
        assert state and sentence, f"{path} must begin with '# NAME: sentence', and then its state"
        rows[state[1]].append(f"| [{name}]({path.name}) | {sentence} |\n")
    tables = [
        f"\n## {state} ({len(lines)})\n| | |\n| --- | --- |\n{''.join(lines)}"
        for state, lines in rows.items()
        if lines
    ]
    (FOLDER / "README.md").write_text(HEAD + "".join(tables))


if __name__ == "__main__":
    main()
