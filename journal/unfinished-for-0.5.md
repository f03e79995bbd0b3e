# What is written for 0.5, and not merged

*2027-01-10.* Each patch in [experiments/unfinished](experiments/unfinished) is a series for `git am`. **What has not been compiled is unproven,** whatever it calls fixed.
Twice, six features that had been written with no compiler were stacked and built together. The first six had three errors, and five failures among 1,821 unit tests. The second had no error, and two failures among 1,989.
Independent checks then took these out again: [steering by loss](precopy-by-loss.md), [trials of hosts' links](width-of-a-link.md#what-was-kept), [claims of names](changes-a-second.md), and three of eleven safe defaults. Each is a patch in [experiments](experiments).

| patch | what it has | what it lacks, or needs first |
| --- | --- | --- |
| [last-fixes](experiments/unfinished/last-fixes.patch) | the fixes in the next table. It applies to the commit that added it | It builds, and passes the unit tests and the simulator's default seeds. None of it has had an independent check, or a whole run of the suite |
| [shorter-manual](experiments/unfinished/shorter-manual.patch) | a README that leads with running VMs, a guide to the first weekend, one page of known issues, and 60,400 words in place of 73,500 | It applies to 88c6afd7, so it lacks the later known issues and [figures](measurements-of-0.5.md), and conflicts with the fixes. Nobody has tried the guide, or run the tests that read documents |
| [precompiled-headers](experiments/unfinished/precompiled-headers.patch) | a cold build in 2,931 CPU s, against 4,319, in one run each | Five files fail under `-Werror`, and a second checkout mostly misses ccache |
| [one-queue](experiments/unfinished/one-queue.patch) | one queue for the suite, by measured cost | A draft with one test. By the recorded costs it saves 8 minutes at most |

| in last-fixes | what has run on real processes | what it needs |
| --- | --- | --- |
| QEMU 10 stops the VM itself, so its dirty log serves under KVM again | The race is reproduced, and is gone in 205 held stops. One guest on the emulated host rebooted, for no known reason | The longer check under KVM (11 minutes), `./dev stock 13` (50), and local disks |
| A far path's fenced lanes are reset | The slowest resume took 2.3 to 4.1 s in 14 runs, against 6.9 to 12.4 in 12 | A case in the suite. It counts fewer stale frames |
| A host that seems slow only across racks is timed inside its own | Nothing | **It lifts a roll's hold for that test, which may weaken a safeguard** |
| Samples leave queued pages out, so that a calm guest is not split | Nothing | `whole-fleet.json`, and the writers' cases |
| A raw disk that was shrunk aborts its move; the brake on a growing image is counted | Nothing | Their cases |
| A move's wait on a dead path is not doubled; the rule for P70 | The rule has judged 22 records | An independent check of that rule, whose tamper is caught in only 6 of 25 rolls, as before |

**Worse, with no fix.** Beside four tenants on 4 Gbit/s with a queue of 100 ms, a job takes 12.4 s against 3ba5b251's 8.8, and its guest loses 101 ms against 67. The pacer's climb after a ration costs split guests 8% more when a link gets thin three times in a row.

## The first rule for the handover
It was built and measured, with three new seeds for each case, on an overloaded machine.

| case | lost before, s | with the rule | goal | the job before and after, s |
| --- | --- | --- | --- | --- |
| a slow uplink for 25 s | 12 to 15 | 0.05 to 0.06 | 0.1 | 29, 37 |
| four writers share an uplink | 5 to 5.7 | 0.03 to 0.08 | 0.1 | 27, 46 |
| a flapping switch | 9 to 11 | 0.8 to 1.2 | 2 | 62, 82 |
| k = 0.75 | 0.5 to 0.7 | 0.16 to 0.18 | 0.1 | 15, 24 |
| k = 2 | 4.2 | 3.8 to 4.1 | 3.4 | 12, 34 to 43 |
| a writer at 10 ms; at 50 ms | 0.2; 1.3 | 0.09 to 0.21; 0.38 to 0.66 | 0.06; 0.3 | 14, 14 to 22; 26, 20 |

An independent check kept it out. A patient move made its job look stuck, since no report counted pages that were sent again. A seed of the simulator showed minutes of needless passes.
At k = 2 the job paid over 20 s for 0.4 s at most. Urgency acted only between passes, and one changed test was weaker. The patch above is the second try.

## Leads
- [Trials of hosts' links](width-of-a-link.md#what-was-kept) are kept as a patch. They may shorten `real-bytes` by a fifth. They fail one in a hundred of the simulator's grey seeds, and have not been shown to keep lost time at full size.
- One of about 10,000 fresh seeds of the simulator failed its check of a bad patch, with the rules for links on or off. A patched host fell silent while its unpatched neighbour was on the fallback network.
  By reading, the leader then excused it for 5 s as an outage of its rack. The checker did not, as that neighbour was back 0.8 s before the host counted as unreachable. Which is right is not settled.
- The main job in post-copy has not regressed. Three runs in turn stalled 1.15, 0.67 and 0.68 s a guest, against 0.98, 1.52 and 1.07 at 3ba5b251.
- Letting guests go whole on long paths saved no lost time. [Its patch](experiments/whole-on-long-paths.patch) applies to bb60a85d.
- One of nine real rolls ended with "no patched host carried guests", with a soak of 2 s and a load of 300. Seven more tries did not repeat it.
- To send only a page's changed blocks lets the fitted Redis and memcached go whole. [A prototype](changed-blocks.md) measures that, and lacks the check that promise 2 needs.
- Under KVM, [QEMU 10's dirty log is not used](bugs/libvirt-qemu-10-saves-a-vm-that-is-still-stopping.md), so first moves on Debian 13 are by post-copy. `./dev stock` [has not passed whole](stock-hosts.md#both-releases-with-first-moves-by-pre-copy).
- When hosts' speeds vary in spells, 2 or 3 rolls of 6 under fake time halt as "much slower than before", on sound firmware. A source at a twentieth of its speed once had a sound host blamed. 3ba5b251 does the first too.
- Since long round trips are left to TCP, a lone move beside tenants that come and go in a deep queue took 4.2 times its share, where it took 1.8. A split guest lost 28 s after such tenants left, where it lost 24. Each is one run.
- `test_one_lane_hangs_one_way_and_only_one_side_notices` takes the first urgent lane, which is dead if a dial was replaced. It failed so once, at a load of about 200.
- There is no archive of a whole fleet of 0.2 among the fixtures, but only that release's store.

## What held the work up
A cold build takes an hour of CPU, and eight lines of work shared 32 cores, at a load of 130 to 580. With `sched_autogroup`, `nice` does nothing between commands, and a whole build gets the share of one lab process.
So builds got under a core each, and several changes were first built whole only after they were merged. Raise a build's share in `/proc/PID/autogroup`, and merge changes to schemas first and together.
