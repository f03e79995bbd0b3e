# rolls-restored-roll-exceeds-its-ceiling: a restored roll took a host down beside one that it had taken down since the backup

**Fixed.** Found by an independent check of rolls, by a model, on real processes.

**How it showed.** With `--max-hosts-down 1`, a resumed roll offered a second host while one was being flashed (P71). That happened in three ways.

| cause | fix |
| --- | --- |
| A host that went down since the backup counted only while it waited for its turn, and only while its patch was untried. | A restored roll counts every empty host that remembers being called safe, and begins those first. They don't count against each other, or none could go on. |
| That host was in a cell whose turn had not come at the backup. | Hosts that are down in a cell without the turn count against the cells that have it. A cell that stands idle for that passes its turn. |
| In a roll by hand, the backup had a host in its patch that had since been opened with no reboot. It was offered again (P72). | A host that is open in the same boot has had its turn. It is checked if it has the level, and else asks for a place again. |

A first draft hung in the simulator's seed 5120002532, with `--restores`: a host that the backup had in its patch waited for room for its command, and the host that went down later waited for it.
The later host now keeps no command from running, unless its own may still run. It also stops counting once the roll is stuck.

**Cost.** A restored roll counts a silent host as down. If its cells take turns, such a host now holds up the earlier cells too, until it is heard or skipped.

**Test.** `restored_roll_by_hand_overlooks_a_host_in_its_patch`, `restored_roll_gives_two_cells_the_turn` and `restored_roll_offers_a_patched_host_again`. Each failed before the fix, and each also demands that the roll completes.
