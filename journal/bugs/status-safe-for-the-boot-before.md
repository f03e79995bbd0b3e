# status-safe-for-the-boot-before: a host was called safe to reboot for a boot that had ended

**Fixed.**

**Found by.** [The check of the promises](../promise-checks.md#the-runs-from-seed-38000), with seed 38016.

**How it showed.** A host that a roll had called safe lost power for its patch. For up to 3 s it was still called safe. It came back, the roll opened it and sent it guests, and a second reboot on that answer killed them (P43).

**Cause.** The leader answered from the host's last report, and a host that loses power says nothing.

**Fix.** Before `GET /v1/hosts/HOST`, and so `ferry host safe-to-reboot`, calls a host safe, its leader asks the host for a report that is later than the request. The answer waits until that comes or the host is no longer safe, and is 503 after 3.5 s. So "safe" is the word of a boot that was running after the question was asked.

**What it does not cover.** An answer is good for one reboot, unless [a roll opens the host with none](status-safe-before-a-roll-opens.md). If two people are told that a host is safe, and a roll with no patch command opens it after the first has rebooted it, nothing can call back the second one's answer. Lists of hosts, and the answers to changes, still show what was last heard, and the API's reference says not to reboot on them. Asking for those too would make every list wait for every host that is rebooting.

**Test.** `safe_answer_of_the_boot_before`, also with `cli`. Each failed in its one run without the fix, and passed 5 runs of 5 with it.

**Cost.** Reading one safe host takes a round trip to it and a write to its disk, or up to 3 s if it has just fallen silent. Questions between controllers have a new field.

**Review.** A tester tried to break it on real processes. Six clients asked about one safe host some 900 times, while it lost power four times, each of three controllers crashed, and it was uncordoned. No request that began after a power loss was told that the old boot was safe, and none after the uncordon that the host was. No answer took 2 s, though some requests got none.
