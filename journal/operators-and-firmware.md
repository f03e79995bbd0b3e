# Operators and firmware: the second attack from outside

*2027-01-05*

An independent check of version 0.2, by someone who wrote none of it. It began at `834f038`, and followed the fixes as they were made.
[The first attack](attacks-from-outside.md) went for paths, guests and lying hosts. This one went mostly for what only its author had
checked: rolls, keys, tokens, webhooks and the operator's commands.

Each attack ran on real processes, on a busy 32-core machine, and real VMs ran under emulation. In the attacks on hosts' networks, configuration and rotation, and in the rolls under fire, a client of the checker's own asked every controller
for the guests, hosts and moves several times a second, and wrote down what it sent and got. That record was checked for false losses, and for hosts that were called safe
while they held a guest. The guests' own records showed whether any ran twice or read a bad page, and their memory was checked at the end.

## What is promised, and what no generator did
The five promises are in [the README](../README.md#the-promises), and [the audit's page](../tests/audit/README.md#what-is-promised) lists the
rest. These were the targets, each with what the simulator, chaos, the audit and the scenarios had never done to it.

| promise | never done |
| --- | --- |
| Bad firmware costs at most one host's guests ([rolls](../docs/guides/rolls.md)) | firmware that keeps a host from starting guests, or crashes their kernels; a canary that is cordoned or unsuitable |
| A host gets no guest until it is patched and healthy | a patch that reboots twice, does nothing, or fails late; a roll that is cancelled or retried in mid-patch |
| Harm halts a roll in every cell | a loss in a cell that has finished; the true loss of a guest that was once presumed lost |
| A revocation takes two seconds, and a deleted token stops working ([security](../docs/security.md)) | a typing error in another file; a webhook that hangs; a stream that is already open |
| Commands run before and after each move | a slow command, and an abort or a second move meanwhile |
| 4. Transfer resumes within 10 s | anything done to a host's own interfaces, routes, firewall or configuration |
| 5. Losses are reported truly | two machines with one key; a host that loses its state file |
| A real VM keeps its disks and its connections ([real VMs](../docs/guides/hypervisor.md)) | a bridge or a read-only disk that changes under a move; a guest that sleeps or panics |
| Answers are never wrong or outdated | a new leader that can hear neither host of a split guest |

## Faults found and fixed
Those marked "new" came from a change that was made during the check. [bugs-found.md](bugs-found.md) has the fixes. The attacks on rolls, commands
and keys are now [tests](../tests/integration): `bad_patches`, `move_commands` and `reloads`.

| attack | what happened |
| --- | --- |
| Firmware reboots twice | **The host got guests after its first reboot, and three died at the second.** A patch command that failed after a reboot was ignored |
| `host retry` or `host patched` between those reboots | The same |
| The canary is cordoned, suits no guest, or can't start one | **It passed empty. With firmware that kills guests, all ten died** |
| Firmware takes away a host's bridge or memory (new) | **Each canary handed its place to the next, and five hosts of six were ruined in seconds** |
| Linux guests reboot or power off on the canary | It passed |
| Another job runs during the soak | It filled the canary, which then risked six guests instead of two |
| The patch command exits with 0 and does nothing | The roll completed, with no host patched |
| Guests die in a cell that has finished its part | The other cells rolled on, and the job completed |
| A guest dies after it was once presumed lost | The roll did not halt |
| A roll is cancelled while a host reboots | That host came back into service without its health check |
| A policy forbids a move that is waiting to start | The guest was moved |
| A move is aborted, or repeated, during a slow command | The guest's commands ran out of order |
| A token is deleted | Its stream of events went on |
| The rules file has an error, or a webhook hangs | A revocation never took effect, or took 13 s |
| The controller that posts events can't reach a webhook | No event was delivered, and nothing needed attention |
| An agent restarts while either interface has no address | It exited, so a split guest stayed frozen although the other network worked |
| The agent's state file is removed | **The host was taken to have rebooted, and a split guest was lost** |
| A second machine starts with a host's key | Running guests were reported lost |
| A host starts once with the wrong cell | Its guests were listed twice, for good |
| A read-only disk is replaced by renaming | **The move completed, and the VM's disk changed under it** |
| The destination's bridge is deleted, made anew or down | The move completed, and the VM's client never got another answer |
| The leader changes while both hosts of a split guest are silent | The move was shown as queued, and its guest as still on the source |
| A split guest hangs, and its source loses power (new) | The loss was never reported |
| One destination's link comes back thin (new) | A guest that was going to a healthy host stalled for 19 to 26 vCPU-seconds in 15 s, instead of 2 |
| A guest is verified just after its move | The answer was "unverified", in one run of two |

## Limits that remain
| attack | what happens |
| --- | --- |
| The store is emptied in mid-patch, and the roll is submitted again | A host that already shows the level counts as patched. It skips its health check, and may get guests while its patch command still runs |
| A second machine with a host's key outlasts a restart of the true agent | It is taken for a reboot, and a guest that is split from that host is lost |
| A guest dies while the store is being emptied | It is forgotten, so no loss is reported and no webhook is called |
| A host that has guests is given to another cell | They are listed in both |
| An empty canary suits no guest | The next host becomes the canary, so two hosts are patched before the first soak |
| The controller that posts events can't reach a webhook | That needs attention, but no other controller takes over |
| A key is revoked by mistake | That can't be taken back, so the host needs a new key |
| An agent restarts beside a frozen model guest that was reported lost | The guest makes a few accesses, to pages that it holds, before it halts again |

## What held
- **A host's own network,** for model guests and Linux VMs in both modes, with a fallback network: a link that goes down, a lost address, a
  prohibiting route, a wrong ARP entry, an MTU of 600, a firewall that drops or resets, six ephemeral ports, and socket buffers of 4 KiB. Pages flowed again within a second.
- **Rolls under fire,** for both kinds of guest in both modes: a canary, a budget of one across two cells and both commands around moves, through random crashes,
  pauses, cuts and power failures of three controllers, and crashes, cuts and black holes of hosts. The budget held, and every move ran both commands.
- **Halts:** a loss while another cell's leader is frozen; a window that closes in mid-roll; a canary whose main network dies with its patch.
- **Keys:** a rotation in mid-roll with three controllers, and with a host that is away or renewed at each step; a revocation of either host in a pre-copy, which
  ended it in 0.2 s; a controller whose clock is 600 days ahead; every route that changes anything, with a viewer's and an operator's token.
- **Real VMs:** one that is suspended to RAM, and one that panics and reboots over and over, in both modes; a kernel file that is replaced, and a disk that grows.
- **Hosts:** a wrong rack, memory size or data folder in mid-move; a host that is dropped from the hosts file; a source that is wrongly declared dead three times over;
  hybrid moves of 4 GiB through crashes of the source; 84 moves that each wait for a slow command.

## The repeat
All 97 cases were run again at **`96d69d5`**. 90 held, and the other 7 are the first seven limits above.
The move beside a thin link stalled for 1.0 to 1.7 vCPU-seconds, against 1.0 with no fault. [The audit](../tests/audit/README.md) ran there too, with fresh seeds,
for two minutes in each mode, and each run lost the whole store once. Guests are lost on purpose, and each loss was traced to its cause.

| mode | seed | requests | faults | moves | lost | checks that held |
| --- | --- | --- | --- | --- | --- | --- |
| post-copy | 676408 | 6,652 | 71 | 94 | 20 | 25 of 25 |
| hybrid | 808981 | 7,291 | 82 | 116 | 8 | 25 of 25 |

One later commit, `636af3f`, changes when a move starts with a ration. The checker read it, but did not run the attacks on it.
The checker also read most of what changed in the shipped code since `834f038`, and reviewed [each check that was replaced](replaced-checks.md).
One change made the simulator's liar weaker, and [its page](../tests/sim/README.md) now gives the reason.

## After the last fixes
Three small changes to shipped code came after the repeat, the last in `a438058`. Their author then ran the audit on that code, for two minutes of each kind, with fresh seeds. Every check held:
25 in post-copy (seed 564250), 25 in hybrid mode (401637), 30 with `--rolls` (742317) and 35 with `--drills` (243582). The attacks above were not repeated, except for those that are now tests.
