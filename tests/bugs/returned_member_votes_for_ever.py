"""A store member is replaced at another address, and is removed. Its old machine then boots once more, and joins again. Nobody removes it now.

Breaks store.md ("A member that has moved to another address ... is removed from the store once every listed member votes") and P17.
CONTROL=1 leaves the old machine off.
"""

from store_scenes import *
from tests.integration.rigs.programs import BIN, ferry


def check():
    store = working_store()
    store.kill("s2")
    old = sandbox.ROOT / "old-machine"
    shutil.copytree(store.folder / "store/s2", old / "keys")
    shutil.move(store.disk("s2"), old / "disk")
    old_flags = ["--tls-dir", old / "keys", "--data-dir", old / "disk", "--member", *store.members]
    store.addresses["s2"] = store.addresses["s2"].rpartition(".")[0] + ".77"
    store.members = [f"{name}={ip}" for name, ip in store.addresses.items()]
    ferry("init", store.folder, "--store", *store.members)
    store.start("s2")
    all_vote = lambda: len(re.findall(r"s\d (leader|follower)", states(store))) == 3
    for name in ["s0", "s1"]:
        until(all_vote, "the listed members to vote", 60)
        store.stop(name)
        store.start(name)
    until(lambda: store.status().returncode == 0, "the old member's removal", 60)
    time.sleep(5)

    if not os.environ.get("CONTROL"):
        with (log := old / "log").open("w") as file:
            machine = subprocess.Popen([BIN / "ferry-store", "run", *old_flags], stderr=file)
        within(20, lambda: '"event":"voting"' in log.read_text())
        machine.terminate()
        machine.wait()
    if not within(60, lambda: store.status().returncode == 0):
        before = states(store)
        store.stop("s1")
        works = within(10, lambda: store.try_write("s0"))
        return f"60 s after the old machine went: {before}; with s1 stopped the store {'works' if works else 'takes no write'}"


main(check)
