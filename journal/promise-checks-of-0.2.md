# What held at 1594943

This is a record of version 0.2, and says nothing of today's code. [The list](../tests/promises/README.md) has each row's promise. The scripts that are named are in [tests/bugs](../tests/bugs/README.md).

Unless a row says otherwise, its result comes from the check as it then was, with none of its `--with` options:
52 runs (28 post-copy, 24 hybrid), 273 minutes, at a load average of 30 to 160 on 32 cores. They had 533,976 requests, 50,706 acknowledged writes,
8,426 jobs, 9,109 handovers, 1,280 patches, 908 reboots of hosts that were called safe, and 6,510 faults, 1,715 of them on controllers and the store.
A majority of the store's disks was always intact. Guests were models of 8 to 32 MiB. "Known" means that the bug had been found before.

| | what the clients saw |
| --- | --- |
| P1 | held: 9,109 handovers |
| P2 | held: 9,109 handovers |
| P3 | held: 705 replays at the runs' ends, and every guest's own checks |
| P4 | held: 8 moves through hangs, black holes and cuts logged 156 stale frames, the agents' counters said 156, and the guest verified. In 3 of those moves the API's `stale_frames` was 1 to 11 lower. Known broken for very late frames: B47 |
| P5 | held: 5,838 guests in 434 calms, with a few moves at a time. Known broken at real sizes (H3), and below 19 to 33 kbit/s a move |
| P6 | held: 1,252 guests that a kill hit |
| P7 | held only as far as checked: the ranges add up to the count, 52 times |
| P8 | held, through P5 and P10 |
| P9 | held: the hybrid runs, through P1 to P10 |
| P10 | held: 6,741 guests. But see P11, P44, P45 and P66, each of which ends in a dead guest |
| P11 | known broken: H1 (14× in the runs). Otherwise held |
| P12 | held: 12 of 12 hangs, black holes and dead main networks were worked around, 6 of them with an agent's crash (in 0.1 to 0.6 s, and once 5.4 s); 4 of 4 with no path left were shown as paused, with a cause |
| P13 | held for form: 521,114 answers. Broken through the rows below |
| P14 | **BROKEN** for events: fresh_controller_has_no_events.py (6× in the runs). Otherwise held: 76 old and 73 empty disks of store members, 245 and 234 of hosts |
| P15 | **BROKEN** for uncordon, `patched` and delete (P47, P27). Held for cordon, declare-dead, jobs, pause, resume, cancel and labels |
| P16 | held: 52 runs |
| P17 | held: 434 calms; the slowest took 5.6 s for the API and 8.3 s for the store. Known broken with a full store (S2) |
| P18 | held: 3,390,788 views, leaving out guests that were being deleted (P27, P28) |
| P19 | held as the API shows it: 34,394 views |
| P20 | held: `status` gave 0, 5 or 1 rightly in 6 states (whole; a member stopped, frozen or cut off; two frozen; all stopped); `recover` was refused 4 of 4 times while the store worked, and twice for a damaged backup, with no harm. Known broken: S2, cut_off_recovery_wipes_the_working_store.py |
| P21 | held: 4 emptied and 4 restored stores of 3 members under load, with 241 handovers and 58 creations. Each time the listing came to equal the kernel's, no move had a false end, and nothing ran or was created twice. No rolls. Known broken: R3, R15 |
| P22 | held: 9,041 refusals |
| P23 | **BROKEN**: job_is_forgotten_as_it_ends.py, and late_request_undoes_a_cordon.py for requests with no key. Otherwise held: 10,596 keys and repeats |
| P24 | held: 2,706 repeated creations |
| P25 | held: 867,630 views |
| P26 | held: 867,630 views |
| P27 | **BROKEN**: deletion_is_forgotten_and_the_cli_hangs.py (32 of 6,167 deletions in the runs) |
| P28 | known broken: S1. Held for 3,972 deletions in the runs |
| P29 | held: 730,572 views |
| P30 | held: 64,724 views. Known broken with a full run folder (H4) |
| P31 | held only as far as checked: none of 813 such views came in a calm, and P10 |
| P32 | held: 61 views |
| P33 | held for right guests: 139,167 views. No guest was made corrupt. In scenes of its own: held: 12 of 12 guests with a flipped bit, a zeroed page or a bit in a hole were `corrupt`, and 4 of 4 right ones `verified`, also after a move or an agent's crash. A change of leader gave exit 5, "try again" |
| P34 | held: 11,516 moves |
| P35 | **BROKEN**: confirmed_abort_is_forgotten.py. The race itself held: 1,234 aborts through 16 faults; all 522 that got 409 had committed, 637 that got 202 never started, and the other 72 had committed by the time of the answer |
| P36 | held: 156,150 listings |
| P37 | held: 19,930 pages; but see P14 |
| P38 | **BROKEN** by a planned restart: controller_restart_drops_events.py (25 of 17,483 writes in the runs) |
| P39 | held for the events that were stored: 156,998. Signatures were not checked. In scenes of its own: **BROKEN**: webhook_is_silent_while_one_controller_cannot_reach_it.py, webhook_skips_events_after_the_store_is_emptied.py, webhook_falls_silent_after_a_wrong_clock.py. Otherwise held: 1,355 events in order and rightly signed, through 27 faults and 62 refused posts |
| P40 | **BROKEN**: job_is_forgotten_as_it_ends.py (exit 1), deletion_is_forgotten_and_the_cli_hangs.py (never ends); known: R8. Otherwise held: 3,962 commands |
| P41 | known broken: S3, S4, S5. Not checked |
| P42 | known broken: S6. Not checked |
| P43 | held: 45,190 answers |
| P44 | **BROKEN**: cancel_reopens_a_safe_host.py. Held for 15,068 arrivals in the runs |
| P45 | **BROKEN** by a late copy of an earlier uncordon: late_request_undoes_a_cordon.py. Otherwise held: 44,789 views |
| P46 | known broken for moves begun earlier: R7. Held for 15,761 arrivals in the runs |
| P47 | **BROKEN**: uncordon_is_forgotten.py (8× in the runs) |
| P48 | held: 12,955 views |
| P49 | held for `dead`: 7,174 views. Known broken: H4 |
| P50 | known broken: H2. Held for 17,833 small guests in the runs |
| P51 | held: 15,850 placements |
| P52 | held: 472,312 views. The file is read only when the agent starts, which no document says |
| P53 | **BROKEN**: job_is_forgotten_as_it_ends.py. With few unfinished jobs it held: 9,468 submissions |
| P54 | held: 8,426 jobs |
| P55 | held: 421,449 views; but see P45 for a late `resume` |
| P56 | held: 292,278 views; but see P44. Known broken for the throttle (R11), and after a restore (R15) |
| P57 | **BROKEN** in several cells: job_change_is_not_shown.py (67× in the runs). Held in one cell |
| P58 | known broken: R8 (1 of 1,015 hosts in the runs) |
| P59 | held: 5,808 jobs |
| P60 | held for losses in its moves: 136 jobs. Known broken in `ferry jobs` (S4) |
| P61 | held for `max_in_flight` and `max_per_host`: 221 moves. The others were not checked. In scenes of its own: **BROKEN**: fleet_ceiling_is_exceeded_by_its_cells.py, busy_guest_exceeds_its_bandwidth_cap.py (perhaps only the documents' fault). Otherwise held: `max_per_rack`, the fleet's ceiling in one cell and the cap on idle guests, for 48 moves through 12 failovers |
| P62 | held for windows and dry runs: 2,392 cases |
| P63 | held for a budget: 970 moves. Policies were not checked. In scenes of its own: **BROKEN**: waiting_move_ignores_a_new_policy.py, emptied_store_lets_a_budget_be_exceeded.py. Otherwise held: 3 `never_move` guests stayed through 3 urgent evacuations with failovers and a roll; 11 of 11 moves had their policy's mode, cap and hosts |
| P64 | held: 4,792 moves. In scenes of its own: **BROKEN**: after_move_command_is_never_run.py (also by a planned restart), after_move_command_overtakes_the_before_move_command.py. Held for approval: none of 113 commits lacked it, through 20 failovers |
| P65 | held: 1,280 runs |
| P66 | known broken: R1, R2, R3, R9 (42 of 679 hosts in the runs) |
| P67 | held: 1,280 runs |
| P68 | known broken: R2. The health command held for 636 hosts |
| P69 | known broken: R4 (2× in the runs), R5, R12, R13, R14 |
| P70 | **BROKEN**: returning_host_is_a_second_canary.py. Otherwise held: 221 rolls. In scenes of its own: **BROKEN** in a further way: discarded_canary_is_trusted_unproven.py |
| P71 | held: 612 runs |
| P72 | **BROKEN**: patched_host_is_cordoned_again.py (8× in the runs). The level held for 902 hosts |
| P73 | held in one roll with 3 failovers: 2 retries, 2 skips, and an urgent evacuation while it was halted. Known broken: R6, R9, prepared_move_blocks_urgent_evacuation.py |
| P74 | known broken: R10. Not checked |
| P75 | held for roles: 13,008 requests. Expiry was not checked. In scenes of its own: held: a removed and an expired token, at 3 controllers: 6 of 6 open streams ended before the next event, and 20 of 20 requests got 401 (kept-alive connections, the console's path, `/metrics`, after a restart) |
| P76 | held for the network: no page (128 samples), name or token in 8.8 MB captured; 36 replayed streams changed nothing; 2 moves verified after 1,092 pauses from flipped bits. A guest's escape was not checked: only that a model has seccomp and holds no descriptor of a key. See guest_hangs_its_agents_fault_thread.py |
| P77 | held as far as tried: a host's key was refused at the store's 3 ports and the API, and 6 of 6 calls to it at a controller's address sent it nothing. Terms were not tried. Known broken: deleting_a_false_guest_destroys_a_real_one.py |
| P78 | **BROKEN**: rotation_hides_a_lagging_host.py, host_that_missed_a_rotation_strands_its_guest.py. Otherwise held: 108 of 108 committed moves (revoke, renew, rotate or expiry; either side; 3 steps; a cut, reset or crash) left one running, verified guest (a source that is revoked before the start gets it back); 2 rotations of 3 controllers under 70 moves; 5 revoked keys were dropped within 1.5 s |
| P79 | **BROKEN**: moved_vm_gets_its_disks_swapped.py. Connections held: 6 moves of Linux, each through a cut or a crash, with 9,862 requests and no error |
| P80 | known broken: V1. Not checked |
| P81 | known broken: R1, H1 |
| P82 | held: with a blocked log, a full log, a hung or full data folder, or a hung `tls-dir`, 5 of 5 split guests finished within 1.4 s of a reset, losses were reported, and no host was silent in 200 looks. Known broken: H4 |

## Where tests/audit excuses, or never asks for, what is promised
This was so at `1594943`. The check's rules make none of these excuses, but for [those that it lists](../tests/promises/README.md#what-the-check-lets-pass).

| the audit | the promise |
| --- | --- |
| "A request with no answer may take effect for 20 s more." | No document says so. A controller waits 30 s for a request, and `ferry` exits with 0 while its first copy is still on its way (P23, P45). |
| Once a DELETE has been *sent*, the guest may be listed or not, and may end up `running` or `lost`. | A deletion is carried out, and stays so (P27, P28). |
| It sends no `cordon` and no `job change`, and reads an `uncordon` only as an excuse for other things. | P45, P46, P47, P57 |
| A roll is `completed` if each host had its patch. | Each is also taken back (P72). |
| An audit entry of a controller's last second "need only be in that controller's log", however it was killed. | Only a crash may lose it (P38). |
| After the store is lost, "lists may lack a host until it reports", and dead guests may be forgotten. | A node catches up before it answers (P14), and a loss is reported (P6). The documents admit only that *jobs* are forgotten. |
| A failed host may be in service as soon as `retry` has been sent. | `retry` patches it again first (P66, P73; R9). |
| It has a few unfinished jobs at a time. | A key gives one job, with any number (P23, P53). |
