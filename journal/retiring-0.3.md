# Retiring 0.3, and asking peers for features
*2027-01-10*

**The problem.** Comments named 0.2 or 0.3 in 80 places in 63 files, and CI built two old releases. Two flags in a controller's heartbeat, `is_after_release_3` and `_4`, stood for
eight unrelated abilities. Each new ability would have needed a third flag, and a fourth.

## What went, and what stayed
We guessed that 600 lines of C++ could go. About 250 did, because most of those places turned out to be one of these:

- **Readers of stored data.** A host's record, a sentence with no cause, a roll that demands no word, a store's label: each can outlive its writer by years.
- **A default for a field that is absent,** which today's programs also leave out at times. Only the comment named 0.3.
- **What the last programs of 0.4 still ask for,** such as `heeds_end_mark` and `knows_rack_limits`. We still send those.
- **The destination's side of a move from a `ferry-qemu` of 0.3.** The package refuses a host that has one, and a move is the way to be rid of it. That move may go to a host of 0.5.
- **Two guards that fail safely** if a program of 0.3 runs all the same: a host with no census is never safe, and an offer that lacks the VM's real CPU is refused.

The package finds an old `ferry-qemu` by searching each guest's `/proc/PID/exe` for its version. Running it with `--version` would be simpler. But the agent's account writes that PID, and the script runs as root.

## Features
| option | why not |
| --- | --- |
| one level that rises | it is a release by another name, and no ability could come without all the earlier ones |
| a bool for each | four lines for each, and a change to a `.proto` rebuilds nearly everything |
| a list of names | every host would send it in every report |
| **bits of one integer, from a C++ enum** | chosen: one line for each, and six bytes or fewer at first. There is room for 63 |

## Old data
Building an old release only to make a store costs CI minutes in every run. So a release runs one small fleet once, and its disks are kept in `tests/integration/old_data`, at about 70 KB each.
The test compares every record of the store byte for byte, and then what the API says with what that release said. It can't cover a guest that still runs, which only the previous release's live tests do.
Its first form expected the open hosts to be open after a restore. They are not, since a host that was down during a restore comes back cordoned.
With 0.3's data it made two more wrong guesses: 0.3 showed a mode that a job had not named, and its agents left no proof of a guest's death for a restored store.
The archive of 0.2 has yet to be made. One try, with 0.2's programs on an overloaded machine, wrote nothing in 100 s, and its cause is not known. Until then only 0.2's store and backup are tested, in `test_store_releases.py`.
