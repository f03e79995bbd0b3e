"""A model guest that has got round its own filter destroys another guest's memory, and changes its agent's files' modes.

An open with access mode 3 asks for neither reading nor writing, so Landlock lets it through. With O_TRUNC it empties
the file before Linux 6.2, and on any kernel its descriptor is good for fchmod, as is that of a folder.
The guest here is a script with no filter of its own, on Debian 12's kernel. SCENE_CONTROL=1 leaves the attempts out.

Breaks security.md ("A guest that escapes").
"""

from emulated_host import *

GUEST = """#!/usr/bin/python3 -S
import os, sys
neither = 3
attempts = {
    "change a file's mode": lambda: os.fchmod(os.open("/keys/hosts/a/key.pem", neither), 0o644),
    "change a folder's mode": lambda: os.fchmod(os.open("/run/a", os.O_RDONLY), 0o777),
    "empty another guest's image": lambda: os.open(%r, neither | os.O_TRUNC),
}
for what, attempt in {} if "SCENE_CONTROL" in os.environ else attempts.items():
    try:
        attempt()
        print(what, file=open("/tmp/successes", "a"), flush=True)
    except PermissionError:
        pass
os.execv("/ferry/honest-guest", sys.argv)
"""


def check():
    a = Host("a", 7001)
    victim = Vm(a, 2, pattern="uniform", accesses_per_s=20)
    image = os.readlink(f"/proc/{victim.pid}/fd/4")
    (guest := Path("/ferry/ferry-guest")).rename("/ferry/honest-guest")
    guest.write_text(GUEST % image)
    guest.chmod(0o755)
    (successes := Path("/tmp/successes")).touch()
    Vm(a, 2, pattern="uniform", accesses_per_s=20)
    time.sleep(5)
    if done := successes.read_text().splitlines():
        ends = [f"{each['vm']} {each['result']}: {each['reason']}" for each in a.ask()["outcomes"]]
        mode = os.stat("/keys/hosts/a/key.pem").st_mode & 0o777
        return f"a guest with no filter could {', '.join(done)}; the key's mode is {mode:o}; {ends}"
    assert victim.verify()["ok"]


main(check)
