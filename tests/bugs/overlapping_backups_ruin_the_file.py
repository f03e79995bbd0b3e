"""Two backups to one file that overlap ruin it, and one of them says "Saved the store".

Promise: store.md, `backup` "saves a copy, checks it, and syncs it to disk. A damaged copy replaces no earlier one"; nothing confirmed as saved is lost.

Scene: a backup is paused halfway, as by a slow disk. Meanwhile a second is started, as when an operator runs the runbook's command
while the timer's is under way. Afterwards `recover --from` refuses the file, though a backup exited with 0, and the earlier good one is gone.

Cause: back_up_store (store_member/recovery.cc) takes no lock, and always has etcdctl write FILE.unchecked.part. So both write to one inode, and
the slower goes on doing so after the quicker has checked it and renamed it to FILE.

The argument `control` runs the same two, one after the other.
"""

from store_scenes import *


def check():
    store = working_store(1)

    def fill(prefix):
        for number in range(200):
            key = base64.b64encode(f"{prefix}/{number}".encode()).decode()
            pair = {"key": key, "value": base64.b64encode(os.urandom(100_000)).decode()}
            until(lambda: store.call("s0", "kv/put", pair), "a write")

    (folder := sandbox.ROOT / "backups").mkdir()
    file = folder / "backup.db"
    command = [system.program("ferry-store"), "backup", file, *store.flags("s0")]
    start = lambda: subprocess.Popen(command, stdout=subprocess.DEVNULL, start_new_session=True)
    fill("a")
    assert start().wait() == 0

    slow = start()
    is_writing = lambda: any(one.stat().st_size > 0 for one in folder.glob("*.part"))
    until(is_writing, "the first backup to begin", 30, 0.001)
    os.killpg(slow.pid, signal.SIGSTOP)
    store.write("s0")
    if sys.argv[1:] == ["control"]:
        os.killpg(slow.pid, signal.SIGCONT)
        slow.wait()
    quick = start()
    within(3, lambda: quick.poll() is not None)  # it may wait for the first
    with contextlib.suppress(ProcessLookupError):
        os.killpg(slow.pid, signal.SIGCONT)
    codes = slow.wait(), quick.wait()

    store.stop("s0")
    restored = ferry_store("recover", "--from", file, *store.flags("s0"), code=None)
    if restored.returncode == 0:
        return None
    return f"the backups exited with {codes}, and recover says: {restored.stderr.strip()}"


main(check)
