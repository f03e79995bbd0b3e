# B22: one host's unchecked report could stop its cell, block the operator's commands or forge a line of output

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** With one host's key: a rack's name of 2 MB stopped every write; 300 false guests with huge labels left a cell that no leader could load; a long name blocked the power probe and the command before each move; one guest listed 400,000 times kept the leader busy for minutes; and a newline in a patch level listed another host as safe to reboot.

**Cause.** The leader checked two names in a report, and no size, count or character.

**Fix.** Each report passes [one check](../../src/core/fleet/observe/door.h) as it arrives. What no agent sends is refused: a bad rack or label, a repeated image, or a list beyond any host's. Texts are never a reason to refuse. Each is cut to 1 KiB, and its control characters become `?`. A guest or move whose description is longer than any agent accepts is ignored.

An agent makes its own texts plain too, before it sends or saves them. A byte that is not UTF-8 in an error's text would otherwise have made the whole report, or a saved outcome, unreadable.

For stores that are already spoilt, a read whose page is too large tries a smaller one, and a new leader mends such records before it uses them.

**Test.** `long_report_stops_the_fleet`, `false_guests_make_a_cell_unloadable`, `long_name_blocks_the_operators_commands`, `repeated_guest_hangs_the_leader` and `host_forges_anothers_safe_to_reboot` each failed before the fix, and passed 6 runs of 6. `false_guests_make_a_cell_unloadable stored` puts the records straight into the store; it failed before, and passed 3 of 3. `Door.*` and `Texts.*` are the unit tests.

**Cost.** A host may list 16,384 images and 4,096 moves, though not both at once. Outcomes beyond 4,096 wait for a later report. Every report is walked once more at each end, and a new leader parses its records twice; neither cost was measured. A read of the store that fails is tried once more, so a failure takes up to twice as long to show.

**Review.** A second reader checked, by reading, that an honest agent's reports fit the limits and that binary fields are left alone, and found nothing.
