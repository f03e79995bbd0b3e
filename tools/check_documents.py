"""Names each link that leads nowhere, each cited commit that is not in this history, and each file
of the journal that its index lacks. usage: check_documents.py FILE.md..."""

import re
import subprocess
import sys
from pathlib import Path


def anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def dead_links(path):
    for link in re.findall(r"(?m)(?:\]\(|^\[[^]]+\]: )(?!http)([^)\s]+)", path.read_text()):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield f"{link} leads nowhere"


def unknown_commits(path, history):
    """A rebase changes a hash. Seven digits alone are more likely a seed."""
    for word in re.findall(r"(?<![\w.#/-])[0-9a-f]{7}\b", path.read_text()):
        if not word.isdigit() and word not in history:
            yield f"there is no commit {word}"


def problems(path, history):
    if path.parts[0] == "journal":  # only it may cite the drafts, which can't be checked out
        drafts = Path("journal/drafts-of-0.3.md").read_text()
        history = history | set(re.findall(r"`(\w{7})`", drafts))
    yield from dead_links(path)
    if path.name != "prior-art.md":  # it cites other projects' commits
        yield from unknown_commits(path, history)
    if path.parent in (Path("journal"), Path("journal/bugs")) and path.name != "README.md":
        if f"({path.name})" not in path.with_name("README.md").read_text():
            yield "the journal's index lacks it"


def main():
    commits = subprocess.check_output(["git", "rev-list", "HEAD"], text=True).split()
    history = {commit[:7] for commit in commits}
    found = [f"{name}: {text}" for name in sys.argv[1:] for text in problems(Path(name), history)]
    return "\n".join(found) or 0


if __name__ == "__main__":
    sys.exit(main())
