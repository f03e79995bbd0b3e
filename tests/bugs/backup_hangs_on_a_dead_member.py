"""A backup never ends if the member that it chose dies just then, though the store works. It keeps its lock, so every later backup to that file fails.

Breaks P16, no program hangs; and store.md, `ferry-store backup`.

Scene: one of three members dies for good between being chosen and being asked for its copy. A wrapper delays etcdctl's start, to hit that moment.
With `control` it dies before the backup begins.

Cause: back_up_store (store_member/recovery.cc) ran `etcdctl snapshot save` with no time limit, and that command has none of its own.
"""

from store_scenes import *


def check():
    store, go = working_store(), sandbox.ROOT / "go"
    slow = sandbox.ROOT / "slow" / "etcdctl"
    slow.parent.mkdir()
    wait = f"touch {slow}.began; until test -e {go}; do sleep 0.1; done"
    slow.write_text(f'#!/bin/sh\n{wait}\nexec {shutil.which("etcdctl")} "$@"\n')
    slow.chmod(0o755)
    if "control" in sys.argv:
        store.kill("s0")
        time.sleep(5)
    command = [system.program("ferry-store"), "backup", *store.flags("s1"), sandbox.ROOT / "copy"]
    path = {"PATH": f"{slow.parent}:{os.environ['PATH']}"}
    backup = subprocess.Popen(command, env=os.environ | path, stdout=subprocess.DEVNULL)
    until(Path(f"{slow}.began").exists, "the backup to choose a member", 60)
    if "control" not in sys.argv:
        store.kill("s0")
    go.touch()
    if not within(120, lambda: backup.poll() is not None):
        return f"120 s after s0 died, the backup had neither ended nor failed; {states(store)}"


main(check)
