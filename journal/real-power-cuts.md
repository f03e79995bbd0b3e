# Local disks under real losses of power

*2027-01-10.* **The question, written before any machine was borrowed.** Every pool so far was in memory, or on FUSE. With pools on real file systems, and losses of power
that drop unsynced writes, on sources and destinations and at handovers: is any confirmed write lost? Does any guest start from a stale copy? Is any host called safe to reboot while it has a copy in doubt?
One machine can't lose its power and watch. Six machines are the least that keep the operator and a majority of the store alive while any of four racks loses power.

**The answer to all three is no,** in 23 losses of power at `88c6afd7`. These were model guests. No real VM's files, paths or links have lost power on a real disk.

## The method
Four machines of 8 cores ran the hosts, and two of 2 cores the operator and two controllers. The third controller and its member of the store shared a machine with hosts, and lost power with them.
Pools and data folders were on ext4, on a loop device. A loss of power killed a machine's programs, and dropped what they had not synced. The machine was back in about 2 s. The scripts are in [experiments/power-cuts](experiments/power-cuts.patch).

- [share.py](experiments/power-cuts.patch) is the lab's share, with pools. It notes each change in what an agent and the API say of "safe to reboot", beside the marks on that host's disk. It looks several times a second, so it could miss a briefer claim.
- [freeze.py](experiments/power-cuts.patch) waits for a step of a move with a disk, and then stops the machine's agents and guests. The power goes within about a second.
  It also makes one write that it does not sync. That write was gone after each of the 26 boots.
- [read_back.py](experiments/power-cuts.patch) reads back every copy on which a guest ever ran, and not only the last. Each must have all that its guest had flushed by the time it left. So a stale start shows, even if those blocks were written again later.

The machines' loss of power is kinder than some. Any sync saves all earlier creations and renames, and no block is half written. So these runs would not show a missing sync of a folder.

## The runs
`main-job.json` is `main-job-disks` at its full size, in hybrid mode, with no caps on links and with the losses of power as its only faults.
A loss of power kills a quarter of the guests, so one job allows only a few. `churn.json` therefore empties three random hosts at a time for 330 s, and replaces each lost guest. All its guests have disks, of 16 MiB.

| | a trial, with no fault | the main job | churn | churn, where agents' syncs do nothing |
| --- | --- | --- | --- | --- |
| losses of power | 0 | 2 | 21 | 2 |
| guests with disks; of those, lost | 36; 0 | 16; 7 | 316; 280 | 57; 21 |
| starts after a move | 32 | 13 | 403 | 40 |
| confirmed writes | 165,808 | 151,856 | 1,058,432 | 175,232 |
| copies read back; **wrong** | 68; **0** | 30; **0** | 720; **0** | 97; **2** |
| guests whose marks name no true copy | 0 | 0 | 0 | 21 |
| lost guests that left a `LEAVING` copy | 0 | 3 | 9 | |
| sightings of an empty, cordoned host with a `LEAVING` copy; **called safe** | 3; **0** | 5; **0** | 109; **0** | 2; 0 |

The last column is [the control](experiments/power-cuts.patch), and shows that the check can fail. In the main job the lab's own check also held all six promises, with 19 of 54 guests lost to the two cuts.

| where the power went | the main job | churn |
| --- | --- | --- |
| a source, once its mark was `LEAVING` and before it committed | 1 | 4 |
| a source, between its commit and the proof | | 3, of which one took all four machines |
| a source, as it set its copy aside | | 2 |
| a destination, in the first round | | 2 |
| a destination, once its mark was `CURRENT` and before the guest ran | 1 | 1 |
| a destination, within 10 ms after the start | | 4 |
| a destination, as it finished | | 2 |
| anywhere, since the step did not come in 10 s | | 3 |

## What else showed
- **A host is called safe while it has a lost guest's `CURRENT` copy,** as in 141 sightings. That copy is not in doubt, and outlasts a reboot.
- **The main job ended as `failed`, after 83 s, and said why.** Three hosts kept a `LEAVING` copy, and were not patched. Three more had an empty patch level, since the lab's flash does not sync that file. Ferry did not take them for patched.
- **The lab's share ignores `fleet.pools`,** and `merge` has no `lost_disks`. A share that starts again also gives its hosts new board ids, which by the documents makes them look like clones. The script makes up for the first and the last, and we added `lost_disks` by hand.
- **Our check was wrong twice at first,** on the trial and the main job. It took an aborted move's half copy for the one that ran, since the next move had the same host and generation. And it took two waiting processes that had never started for living guests.
  We mended both before the churn was judged. Nobody else has checked those changes.
