# cli-filter-of-a-change: a command that changes things took a list's filter and ignored it

**Fixed.**

**Found by.** A tester of the clients and connectors.

**How it showed.** `ferry host uncordon --state safe_to_reboot --rack r0` opened the safe hosts of every rack, and the reboot of one of them killed a guest. `ferry vm delete web --state lost --yes` destroyed a guest that was running.

**Cause.** A command hands a flag that it lacks to its parent, so that the global flags can stand anywhere. The parent has the list's filters, which only the list reads.

**Fix.** Any other command than the list refuses such a filter, with exit code 2, before it sends anything. An empty `--selector` or `--state`, as from an unset variable, chose every host, and is now refused too.

**Test.** `filter_of_a_change_is_ignored`, also with `delete`. Both failed in the one run without the fix, and passed 3 runs of 3 with it. The empty selector was tried only by hand.

**Cost.** A script that passed such a flag now fails.

**Review.** A tester ran some 25 command lines against a real fleet, with filters before and after the command, and with empty or blank names and selectors. Lists and global flags worked as before, and no line changed a host that it should not have.
