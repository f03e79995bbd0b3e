"""One member is gone for good, so the operator recovers with --others-are-gone. The member with the newest disk stalls for a moment, and is taken for gone too.

Breaks P15 of tests/promises: nothing confirmed is lost while a majority of the store's disks are intact.
"""

from store_scenes import *
from tests.integration.rigs.programs import BIN


def check():
    store = working_store()
    store.kill("s1")
    store.write("s2")
    store.kill()
    store.start("s2")
    until(lambda: "s2 waiting" in states(store), "s2 to answer")
    store.signal("s2", signal.SIGSTOP)
    command = [BIN / "ferry-store", "recover", "--others-are-gone", *store.flags("s1")]
    recovery = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    first_words = (
        recovery.stderr.readline()
    )  # that it is still asking, or nothing once it has ended
    store.signal("s2", signal.SIGCONT)
    said, complaint = recovery.communicate()
    if recovery.returncode == 0:
        return f"s2 has 20 more confirmed writes, and yet '{said.strip()}'"
    assert "the disk of s2" in complaint, first_words + complaint


main(check)
