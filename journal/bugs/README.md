# Bugs

One file for each bug that was found in version 0.2 or since: how it showed, its cause, its fix, its test, and what the fix cost.
[tests/bugs](../../tests/bugs/README.md) has most of the reproducers. `tools/index_bugs.py` writes this index.

## Open (26)
| | |
| --- | --- |
| [deploy-agent-is-as-good-as-root](deploy-agent-is-as-good-as-root.md) | an agent that runs real VMs has rights that are as good as root's |
| [deploy-metrics-need-no-token](deploy-metrics-need-no-token.md) | the ports for metrics answer anybody |
| [forwarding-crosses-a-filter](forwarding-crosses-a-filter.md) | a host that has had a move from another can still reach it round a filter |
| [jobs-new-job-is-taken-for-restored](jobs-new-job-is-taken-for-restored.md) | a job that is accepted just after a restore is paused as if it came from the backup |
| [keys-controllers-key-cannot-be-revoked](keys-controllers-key-cannot-be-revoked.md) | a controller's stolen key keeps its power until a rotation has ended |
| [keys-dead-controllers-list-outlasts-a-rollback](keys-dead-controllers-list-outlasts-a-rollback.md) | a wrong list stayed in force after the old files were moved back |
| [keys-liar-claims-a-guest](keys-liar-claims-a-guest.md) | a host with a stolen key can hold up any guest, and after a restore is believed about a dead one |
| [keys-stolen-key-keeps-its-move](keys-stolen-key-keeps-its-move.md) | a revoked key resumes a move after its host has a new one |
| [libvirt-crash-leaves-a-phantom-domain](libvirt-crash-leaves-a-phantom-domain.md) | a crash of libvirtd as it starts a new VM leaves a paused domain for ever |
| [libvirt-define-on-a-waiting-copy](libvirt-define-on-a-waiting-copy.md) | a `virsh define` on a waiting copy succeeds, and the VM lacks it after an abort |
| [libvirt-drops-a-domain](libvirt-drops-a-domain.md) | libvirt drops a running domain from its list when it refuses to define it |
| [libvirt-failing-uefi-disk-pins-a-vm](libvirt-failing-uefi-disk-pins-a-vm.md) | after one failed flush of its UEFI variables a VM can never leave its host |
| [libvirt-guest-hung-after-a-move-on-an-emulated-host](libvirt-guest-hung-after-a-move-on-an-emulated-host.md) | a KVM guest hung in its kernel just after its post-copy move |
| [libvirt-hung-uefi-file-stops-an-arrived-vm](libvirt-hung-uefi-file-stops-an-arrived-vm.md) | a VM runs on neither host while its destination's disk for UEFI variables hangs |
| [libvirt-memtune-does-not-count-ram](libvirt-memtune-does-not-count-ram.md) | a domain's `<hard_limit>` leaves its RAM out under Ferry |
| [libvirt-power-cut-leaves-a-tpm-on-the-source](libvirt-power-cut-leaves-a-tpm-on-the-source.md) | a source that loses power at the end of a move keeps the TPM's secrets |
| [libvirt-three-deaths-let-a-change-in](libvirt-three-deaths-let-a-change-in.md) | a `virsh autostart` in a handover is lost if the agent, `ferry-qemu` and its keeper all die |
| [libvirt-unguarded-definition-is-lost](libvirt-unguarded-definition-is-lost.md) | an agent that can't guard definitions only logs that, and takes VMs |
| [other-program-takes-an-overcommitted-guests-room](memory-other-program-takes-an-overcommitted-guests-room.md) | with `overcommit`, a sparse guest's reservation is still not safe from other programs |
| [memory-sysctl-gives-huge-pages-out-twice](memory-sysctl-gives-huge-pages-out-twice.md) | a routine `sysctl` gives out the memory of VMs with huge pages a second time |
| [second-job-takes-the-room-of-the-first](rolls-second-job-takes-the-room-of-the-first.md) | two jobs passed their rehearsals, and one failed for lack of room |
| [rolls-uneven-speed-halts-a-roll](rolls-uneven-speed-halts-a-roll.md) | hosts whose speed varies, or one very slow source, can halt a roll of sound firmware |
| [rolls-untimed-canary-passes](rolls-untimed-canary-passes.md) | slow firmware passes if its guests came unwatched and no host has room for a test |
| [status-unrecorded-shutdown-is-called-a-loss](status-unrecorded-shutdown-is-called-a-loss.md) | a VM's shutdown is called a loss if its host dies before it has reported that |
| [member-needs-more-than-four-databases](store-member-needs-more-than-four-databases.md) | after a power cut, a member needed up to 6.5 times its database in memory |
| [starved-resumes-above-the-floor](transport-starved-resumes-above-the-floor.md) | with agents that run every 3 s, some resumes take 12 to 15 s |

## Partly fixed (15)
| | |
| --- | --- |
| [B46](B46-thin-link.md) | with 19 kbit/s for each move, the last guest waited 17 to 27 s after a heal |
| [B49](B49-starved-agents.md) | with both agents running 8% of the time, out of phase, a resume took over 10 s |
| [cells-shared-guest-is-listed-twice](cells-shared-guest-is-listed-twice.md) | a guest was listed twice for good after one end of its move had changed cells |
| [keys-fresh-copy-undoes-a-withdrawal](keys-fresh-copy-undoes-a-withdrawal.md) | an old list that was copied to one controller let a revoked key in again |
| [libvirt-arrived-vm-stays-asleep](libvirt-arrived-vm-stays-asleep.md) | a VM that arrived and powered off while libvirtd was down was never ended |
| [libvirt-crash-of-ferry-qemu-kills-its-vm](libvirt-crash-of-ferry-qemu-kills-its-vm.md) | any end of `ferry-qemu` killed a VM that Ferry had started or moved |
| [libvirt-running-domain-is-not-taken](libvirt-running-domain-is-not-taken.md) | domains that libvirt moves could not be enrolled |
| [libvirt-storage-blip-kills-a-vm-that-goes-back](libvirt-storage-blip-kills-a-vm-that-goes-back.md) | a second of failed reads in a handover ended the source's QEMU, or a disk |
| [passes-unreadable-page](passes-unreadable-page.md) | one unreadable page stopped a move for ever, and the network was blamed |
| [rolls-faulty-switch-halts-a-roll-later](rolls-faulty-switch-halts-a-roll-later.md) | a roll halted for a switch that it had seen fail without the patch |
| [rolls-slow-uplink-fails-a-sound-host](rolls-slow-uplink-fails-a-sound-host.md) | a slow uplink failed a sound canary |
| [transport-crawl-on-a-long-round-trip](transport-crawl-on-a-long-round-trip.md) | after an outage, a move stayed slow on a far path or behind a deep queue |
| [transport-crawl](transport-crawl.md) | after an outage, moves can stay slow if their round trips vary |
| [transport-overwork](transport-overwork.md) | hosts with many moves and too little CPU made themselves slower still |
| [transport-stolen-cores](transport-stolen-cores.md) | moves are several times slower on a machine that keeps losing its cores |

## Fixed (781)
| | |
| --- | --- |
| [B1](B01-moving-page-sent-as-zeros.md) | a completed move had zeros in place of pages that the kernel was relocating |
| [B2](B02-resumed-source.md) | a guest that was resumed on its source ran on both hosts, and its move completed with wrong pages |
| [B3](B03-late-request.md) | a request that its client had given up on arrived late, and undid a newer one |
| [B4](B04-cancel-reopens-a-safe-host.md) | a cancellation reopened a host that had been called safe to reboot |
| [B5](B05-deletion-by-name.md) | deleting a guest by its name destroyed another guest |
| [B6](B06-refusal-is-forgotten.md) | an agent's restart erased its refusal, and a guest that had never started was lost |
| [B7](B07-hung-process-blocks-a-restarted-agent.md) | a restarted agent could not take charge of a guest whose process hung |
| [B8](B08-clone-spends-a-proof.md) | a clone left its true host with an image that nothing could free |
| [B8](B08-second-machine-destroys-a-split-guest.md) | a second machine with a host's key said that an image was gone, and a split guest was destroyed |
| [B9](B09-patches-after-a-cancel.md) | patch commands started after their roll was cancelled |
| [B10](B10-higher-number-wipes-the-store.md) | one store member with a higher number made the working majority discard its disks |
| [B11](B11-founders-old-disk.md) | an old disk with the founder's mark started alone, and the good members joined it |
| [B12](B12-recover-drops-the-log.md) | a recovery dropped confirmed writes that were in the survivor's log |
| [B13](B13-damaged-disk-passes-for-sound.md) | a damaged disk passed for a sound one |
| [B14](B14-missing-log-deletes-the-database.md) | a member whose log was gone deleted its database |
| [B15](B15-deletion-forgotten.md) | a confirmed deletion was undone by an election |
| [B16](B16-uncordon-forgotten.md) | a confirmed uncordon, or "patched", was undone by an election |
| [B17](B17-events-dropped.md) | a controller's restart dropped audit entries and the events of losses |
| [B18](B18-jobs-forgotten-early.md) | jobs were forgotten too early, so one key acted twice |
| [B19](B19-backup-not-synced.md) | a backup was called saved before its folder was synced |
| [B20](B20-one-request-aborts-a-server.md) | one HTTP request with no credentials aborted any controller or agent, or filled its memory |
| [B21](B21-stolen-controller-key.md) | a stolen controller key still deleted guests after a whole rotation |
| [B22](B22-unchecked-reports.md) | one host's unchecked report could stop its cell, block the operator's commands or forge a line of output |
| [B23](B23-guest-blocks-a-shared-thread.md) | a guest could block a thread of its agent, and so freeze every move on its host |
| [B24](B24-frame-aborts-the-agent.md) | one frame out of turn aborted a destination's agent |
| [B25](B25-revoked-key-stays-connected.md) | a revoked key that sent only heartbeats was never dropped |
| [B26](B26-strangers-use-up-places.md) | connections with no credentials locked operators out of the API, or kept a member out of the store |
| [B27](B27-invented-cells.md) | one host's key could invent cells, which took the fleet's ceiling for good |
| [B28](B28-former-host-hides-a-loss.md) | a former host's stolen key had a dead guest shown as running |
| [B29](B29-loss-dropped-after-a-restore.md) | after a restore a loss was acknowledged and dropped, and a deleted guest was announced as lost |
| [B30](B30-evacuation-leaves-a-guest.md) | an evacuation completed while its host had a guest, or the only copy of its pages |
| [B31](B31-silent-cell.md) | after the store was lost, a silent cell did not exist, and "all" left it out |
| [B32](B32-hosts-file-and-records.md) | records that the hosts file contradicted took commands, judged guests and were awaited |
| [B33](B33-refused-job-runs.md) | a job was refused with 409, and ran in one cell |
| [B34](B34-patched-host-cordoned-again.md) | a patch that needed no reboot left a third of the hosts out of service |
| [B35](B35-window-ignores-the-clock.md) | a roll patched outside its window after the clock was corrected |
| [B36](B36-second-canary.md) | a canary that came back was patched beside its successor |
| [B37](B37-change-not-shown.md) | a job's change was obeyed, and not shown |
| [B38](B38-silent-host-shown-empty.md) | a new leader showed a silent host with no guests, and left it out of jobs that had a selector |
| [B39](B39-creation-answers-with-another-guest.md) | a creation exited with 0 for another guest of that name |
| [B40](B40-false-verdicts-in-the-simulator.md) | the simulator's seeds showed a running guest as lost or in conflict, a created one as failed, and a liar opened |
| [B41](B41-long-round-trip.md) | a move never resumed on a path with a round trip over 0.5 s, and a host never reached its controller there |
| [B42](B42-frozen-peer-starves-dials.md) | one frozen source kept its destination's other moves from resuming |
| [B43](B43-record-too-large.md) | a write that etcd refused for good was retried for ever |
| [B44](B44-stray-file-keeps-the-agent-down.md) | one odd or empty file in the run folder kept the agent from starting |
| [B45](B45-jobs-that-never-end.md) | an urgent evacuation waited for ever behind a job that stood still |
| [B47](B47-late-stale-frames.md) | stale frames that woke after a minute were not counted |
| [B48](B48-precopy-needs-a-controller.md) | a source that restarted in pre-copy needed a controller to finish |
| [B50](B50-disks-swapped.md) | a moved VM wrote to its other disk if two disks' paths were swapped |
| [B51](B51-abort-forgotten.md) | a confirmed abort was forgotten by the next leader |
| [B52](B52-after-move-command.md) | a controller's restart dropped after-move commands, or let one overtake its before-move command |
| [B53](B53-webhooks-skip.md) | webhooks skipped events, or fell silent |
| [B54](B54-host-misses-a-rotation.md) | a host that missed a step of a rotation was not listed, and its split guest could not resume |
| [B55](B55-replaced-canary-trusted.md) | a canary that was replaced took new guests with no soak |
| [B56](B56-limits-exceeded.md) | a budget, a policy and the fleet's ceiling could each be exceeded |
| [B57](B57-faults-exceed-the-cap.md) | a busy guest's move took far more than its bandwidth cap |
| [B58](B58-completed-guest-is-never-released.md) | a guest blocked for ever if its agent died just after its move had completed |
| [H1](H01-restart-loses-a-split-guest.md) | a planned restart of an agent lost a split guest |
| [H2](H02-aborted-move-overfills.md) | an aborted move overfilled its host |
| [H3](H03-handover-behind-a-reservation.md) | a stopped guest waited for another's reservation |
| [H4](H04-full-run-folder.md) | a full run folder hid a live host |
| [K21](K21-killed-adoption.md) | a killed `ferry-qemu` left an adopted VM's original paused |
| [K23](K23-escaped-guest-reaches-its-agent.md) | a guest that got round its filter could read its host's key, and kill its agent |
| [R1](R01-upgrade-in-mid-patch.md) | a controller's restart in mid-patch let guests onto the host, and its next reboot killed them |
| [R2](R02-failed-patch-forgotten.md) | a pause of the store made a failed patch pass |
| [R3](R03-emptied-store-opens-a-host.md) | an emptied store let guests onto a host whose patch still ran |
| [R4](R04-frozen-guests-do-not-halt.md) | guests froze on patched hosts, and the roll completed |
| [R5](R05-patch-breaks-the-network.md) | a patch took away the main network, and the roll completed |
| [R6](R06-rescue-to-the-bad-patch.md) | a rescue sent guests to the same bad firmware |
| [R7](R07-handover-to-a-failed-host.md) | a halted roll handed guests to the host that had failed |
| [R8](R08-evacuation-refills-its-host.md) | an evacuation refilled a host that it had emptied |
| [R9](R09-retry-does-not-patch.md) | `host retry` did not patch again |
| [R10](R10-hung-guests-bar-hosts.md) | hung guests got healthy hosts barred |
| [R11](R11-cancelled-job-keeps-its-throttle.md) | a cancelled job kept a split guest throttled |
| [R12](R12-late-panics.md) | hosts that froze some time after their patch did not stop the roll |
| [R13](R13-second-hardware-bricked.md) | a second kind of hardware met the patch in a full wave |
| [R14](R14-slow-cards-pass.md) | a canary passed though its card had lost most of its speed |
| [R15](R15-backup-revives-a-roll.md) | a restored backup revived a cancelled roll |
| [R16](R16-too-many-hosts-down.md) | by default a roll took down far more hosts than it needed to |
| [S1](S01-deleted-guest-returns.md) | a deleted guest came back as lost |
| [S2](S02-store-out-of-space.md) | a full store stopped every cell, and nothing said why |
| [S3](S03-green-beside-hung-guests.md) | the dashboard was green beside hung guests |
| [S4](S04-job-hides-its-losses.md) | a job did not show its losses |
| [S5](S05-false-forecasts.md) | the status gave false comfort |
| [S6](S06-wrong-stall.md) | the reported stall was wrong |
| [V1](V01-adopt-damages-the-vm.md) | `ferry vm adopt` damaged the VM, and exited with 0 |
| [V2](V02-flush-inside-the-stop.md) | a VM on slow storage froze for seconds in its move |
| [agent-back-from-0-4-reports-a-false-death](agent-back-from-0-4-reports-a-false-death.md) | a guest that was deleted under 0.4 was later reported dead |
| [agent-configured-qemu-is-small](agent-configured-qemu-is-small.md) | a QEMU with a configuration file counted as 128 MiB |
| [failed-probe-wipes-a-hypervisors-facts](agent-failed-probe-wipes-a-hypervisors-facts.md) | a host forgot that it can't move VMs in hybrid mode |
| [host-without-landlock-draws-every-guest](agent-host-without-landlock-draws-every-guest.md) | new model guests all went to the host that could start none |
| [hung-data-disk-refuses-every-guest](agent-hung-data-disk-refuses-every-guest.md) | a host whose data disk hung could start no program |
| [hung-disk-silences-a-host](agent-hung-disk-silences-a-host.md) | a host fell silent when it had to start a program from a disk that hung |
| [no-landlock-fails-open](agent-no-landlock-fails-open.md) | on a kernel without Landlock, model guests ran unconfined |
| [report-races-with-a-flush](agent-report-races-with-a-flush.md) | a host's report read a mark that another thread was writing |
| [alarm-outlives-its-member](alarm-outlives-its-member.md) | once a member of a full store had restarted, nothing could lift the alarm |
| [api-body-is-ignored](api-body-is-ignored.md) | a DELETE whose body asked for a dry run destroyed the guest |
| [api-create-denies-a-start](api-create-denies-a-start.md) | `ferry vm create` said that a guest did not start, though it had |
| [api-dashboard-double-press](api-dashboard-double-press.md) | after a double press of Resume, the dashboard said that nothing had changed |
| [api-dashboard-guesses-about-an-unheard-move](api-dashboard-guesses-about-an-unheard-move.md) | the dashboard said that a guest still ran on its source, while it ran on its destination |
| [api-dashboard-leaves-out-a-cell](api-dashboard-leaves-out-a-cell.md) | the dashboard's lists left out a cell with no leader, and did not say so |
| [api-dashboard-repeats-an-overtaken-request](api-dashboard-repeats-an-overtaken-request.md) | the dashboard sent a late request again, and so undid a later Pause |
| [api-dashboard-shows-an-old-safe](api-dashboard-shows-an-old-safe.md) | the dashboard kept "Safe to reboot: yes" through errors, and showed partial lists as whole |
| [api-doctor-fails-beside-a-dead-controller](api-doctor-fails-beside-a-dead-controller.md) | with the example health command, one dead controller failed every patched host |
| [api-empty-restriction-restricts-nothing](api-empty-restriction-restricts-nothing.md) | an empty destination or selector was taken for none |
| [api-enrol-leaves-hosts-out](api-enrol-leaves-hosts-out.md) | `ferry enrol` exited with 0 though it could not see a host's domains |
| [api-enrol-misses-a-new-domain](api-enrol-misses-a-new-domain.md) | `ferry enrol` exited with 0, and missed a domain that had just started |
| [api-exit-4-after-a-change](api-exit-4-after-a-change.md) | `ferry` exited with 4, "nothing changed", from commands that had changed something |
| [api-job-shows-a-mode-it-lacks](api-job-shows-a-mode-it-lacks.md) | a job that named no mode was shown as post-copy, and moved by hybrid |
| [api-key-accepts-another-mode](api-key-accepts-another-mode.md) | a job's key was accepted for a request with another mode |
| [api-late-creation-in-another-cell](api-late-creation-in-another-cell.md) | a delayed creation made a guest that had since been made in another cell, and deleted |
| [api-list-hides-an-unheard-hosts-guests](api-list-hides-an-unheard-hosts-guests.md) | after a restore, lists lacked an unheard host's guests without a word |
| [api-list-leaves-out-an-unheard-host](api-list-leaves-out-an-unheard-host.md) | `GET /v1/hosts?selector=` said nothing of a host whose labels were not known |
| [api-list-shows-an-old-safe](api-list-shows-an-old-safe.md) | a list called a host safe to reboot that was already rebooting |
| [api-long-reads-of-events-hold-it-up](api-long-reads-of-events-hold-it-up.md) | a viewer's long reads of the events held up every other request |
| [api-older-leader-overlooks-a-uid](api-older-leader-overlooks-a-uid.md) | a leader of 0.4.0 overlooked the uid of a VM that was to start again |
| [api-one-key-starts-two-jobs](api-one-key-starts-two-jobs.md) | two requests with one key both started |
| [api-orchestrator-is-not-asked](api-orchestrator-is-not-asked.md) | a job moved an orchestrator's VM without its knowledge, and its driver needed an admin's token on every host |
| [api-overload-is-never-refused](api-overload-is-never-refused.md) | under overload, changes time out and are carried out anyway |
| [api-receipt-before-its-change](api-receipt-before-its-change.md) | a key's receipt was stored before its change |
| [api-refused-request-acts-late](api-refused-request-acts-late.md) | a request that was refused was carried out by its late first copy |
| [api-repeat-has-no-receipt](api-repeat-has-no-receipt.md) | the repeats of an enrolment, and of a change that had found nothing to do, were carried out |
| [api-repeat-misses-its-guest](api-repeat-misses-its-guest.md) | the repeat of a change got 404 once its guest had gone, or changed a namesake |
| [api-repeat-misses-its-host](api-repeat-misses-its-host.md) | the repeat of an uncordon lifted a later cordon, if its host had changed its cell |
| [api-repeat-undoes-a-later-request](api-repeat-undoes-a-later-request.md) | a command whose answer was lost was carried out twice |
| [api-role-waits-for-the-store](api-role-waits-for-the-store.md) | a change that its role did not allow got 503, and not 403 |
| [api-selector-leaves-out-a-host](api-selector-leaves-out-a-host.md) | `ferry host cordon --selector` left out a host whose labels were not known, and exited with 0 |
| [api-silent-source](api-silent-source.md) | a move's story said where its guest ran, though only its silent source could know |
| [api-taken-change-is-refused](api-taken-change-is-refused.md) | a change of a job got 409, and took effect |
| [api-three-creations](api-three-creations.md) | three racing requests gave one name to two guests |
| [api-unprintable-group](api-unprintable-group.md) | an anti-affinity group with a control character in its name was not kept apart |
| [api-viewer-drowns-the-events](api-viewer-drowns-the-events.md) | a viewer's refused requests kept losses from the pager |
| [api-viewer-fills-the-api](api-viewer-fills-the-api.md) | a viewer's event streams locked admins out |
| [canary-proven-by-an-older-leader-stays-untried](canary-proven-by-an-older-leader-stays-untried.md) | a canary whose roll completed under 0.4 took no `never_canary` guest |
| [cells-cancelled-move-runs-its-command](cells-cancelled-move-runs-its-command.md) | a before-move command began after its job was cancelled |
| [cells-deletion-misses-the-old-cell](cells-deletion-misses-the-old-cell.md) | after a restore, a running guest was said to be deleted, if a host had changed its cell |
| [cells-dropped-move-calls-a-running-guest-lost](cells-dropped-move-calls-a-running-guest-lost.md) | after a restore, a guest that ran on a silent host was called lost |
| [cells-dropped-move-has-no-after-command](cells-dropped-move-has-no-after-command.md) | a restored move was dropped with no after-move command |
| [cells-failed-patch-stays-behind](cells-failed-patch-stays-behind.md) | a host's failed patch was forgotten when it changed its cell |
| [cells-forget-a-job-one-by-one](cells-forget-a-job-one-by-one.md) | an old job changed, or got 404, as its cells forgot it |
| [cells-host-between-cells](cells-host-between-cells.md) | while the controllers read a new hosts file, a host was in no cell, or in two |
| [cells-host-heard-before-its-record](cells-host-heard-before-its-record.md) | a host that changed its cell could be heard before its record was taken over |
| [cells-merge-brings-back-a-deleted-guest](cells-merge-brings-back-a-deleted-guest.md) | a merge of cells brought back a deleted guest, as presumed lost |
| [cells-merged-cell-forgets-a-jobs-key](cells-merged-cell-forgets-a-jobs-key.md) | a job's key started a second job after its cell was merged |
| [cells-merged-cell-leaves-half-a-write](cells-merged-cell-leaves-half-a-write.md) | a cell that was merged away could leave half of a decision to its heir |
| [cells-merged-cell-loses-a-cordon](cells-merged-cell-loses-a-cordon.md) | a cordon was lost if it was given while its cell was being merged into another |
| [cells-old-death-returns](cells-old-death-returns.md) | a host that was given back to a cell got its old death back, and its running guest was called lost |
| [cells-old-verdict-returns](cells-old-verdict-returns.md) | a slip in one controller's hosts file brought back a loss that had been retracted |
| [cells-opposite-orders-go-by-clocks](cells-opposite-orders-go-by-clocks.md) | an uncordon could undo a later cordon that another cell had taken |
| [cells-orders-stay-behind](cells-orders-stay-behind.md) | what an operator had confirmed was lost when a host changed its cell |
| [cells-restored-guest-is-listed-twice](cells-restored-guest-is-listed-twice.md) | after a restore, a running guest was also listed as presumed lost, in another cell |
| [cells-restored-job-awaits-a-merged-cell](cells-restored-job-awaits-a-merged-cell.md) | a restored roll was held for ever, since one of its cells had been merged away |
| [cells-restored-move-leaves-a-ghost](cells-restored-move-leaves-a-ghost.md) | a backup from mid-move lists a host and a guest twice, if that host has since changed its cell |
| [cells-restored-move-of-a-deleted-guest](cells-restored-move-of-a-deleted-guest.md) | a backup from mid-move lists a host twice, if it has changed its cell and the guest has been deleted |
| [cells-retired-host-is-not-released](cells-retired-host-is-not-released.md) | a retired host that was listed in another cell was never heeded there |
| [cells-retried-failure-stays-behind](cells-retried-failure-stays-behind.md) | a retried host's failure was forgotten when it changed its cell |
| [cells-second-restore-lists-a-guest-twice](cells-second-restore-lists-a-guest-twice.md) | after two restores and a change of cell, one guest is listed twice |
| [cells-slip-shows-an-old-verdict](cells-slip-shows-an-old-verdict.md) | during a slip in one controller's hosts file, a running guest was also listed as lost |
| [cells-slip-undoes-a-later-cordon](cells-slip-undoes-a-later-cordon.md) | after a slip in one controller's hosts file, the next election undid a later cordon or uncordon |
| [cells-unlisted-host-returns](cells-unlisted-host-returns.md) | a host that was taken out of the hosts file was shown again by its first cell |
| [cli-abort-says-too-late](cli-abort-says-too-late.md) | `ferry migration abort` said that the guest had been handed over, of a move that was aborted or lost |
| [cli-deletion-denies-an-unheard-guest](cli-deletion-denies-an-unheard-guest.md) | `ferry vm delete` said that a running guest did not exist |
| [cli-empty-flag](cli-empty-flag.md) | an empty flag lifted a restriction |
| [cli-empty-list-of-hosts](cli-empty-list-of-hosts.md) | a list that named no host let a filter choose among all |
| [cli-enrolment-that-worked-exits-with-1](cli-enrolment-that-worked-exits-with-1.md) | `ferry enrol` called an enrolled domain a failure while its host was silent |
| [cli-explain-advises-moving-a-lost-guest](cli-explain-advises-moving-a-lost-guest.md) | `ferry migration explain` advised moving a guest that was lost |
| [cli-filter-of-a-change](cli-filter-of-a-change.md) | a command that changes things took a list's filter and ignored it |
| [cli-init-drops-an-added-controller](cli-init-drops-an-added-controller.md) | `ferry init` drops an address that the operator added to a client's file of 0.4 |
| [cli-inventory-counts-what-is-gone](cli-inventory-counts-what-is-gone.md) | the inventory had guests that had shut down and hosts that were dead |
| [cli-job-list-leaves-out-the-selector](cli-job-list-leaves-out-the-selector.md) | an evacuation of one rack was listed as "evacuate all" |
| [cli-leading-zero-is-octal](cli-leading-zero-is-octal.md) | a number with a leading zero was read as octal |
| [cli-loss-at-a-restart-is-never-paged](cli-loss-at-a-restart-is-never-paged.md) | a guest that was lost while the announcing controller restarted got no concern event |
| [cli-outage-is-not-posted-again](cli-outage-is-not-posted-again.md) | a webhook was told that an outage of the store had cleared, and never of the outage |
| [cli-plan-counts-on-a-closed-host](cli-plan-counts-on-a-closed-host.md) | `ferry plan` said that a roll fitted, which a dry run refused |
| [cli-presumed-loss-is-enrolled](cli-presumed-loss-is-enrolled.md) | a guest that was presumed lost was said to be enrolled |
| [cli-report-is-wrong](cli-report-is-wrong.md) | a job's report was wrong or incomplete in eight ways |
| [cli-revoke-trusts-a-comment](cli-revoke-trusts-a-comment.md) | `ferry keys revoke` took a comment for a revocation |
| [cli-small-slips](cli-small-slips.md) | the command took impossible dates, windows and waits |
| [cli-undo-lifts-another-revocation](cli-undo-lifts-another-revocation.md) | `ferry keys revoke --undo` lifted a second host's revocation |
| [cli-wait-gives-up-at-its-start](cli-wait-gives-up-at-its-start.md) | a command that waits gave up if it was started in an outage |
| [cli-waiting-command-dies-in-a-rotation](cli-waiting-command-dies-in-a-rotation.md) | a command that waited through a rotation of the authority gave up |
| [cli-wider-outage-clears-the-page](cli-wider-outage-clears-the-page.md) | a pager was told that a paused move had cleared when the outage spread |
| [config-budget-limits-nothing](config-budget-limits-nothing.md) | a budget for each "cluster,zone" was accepted, and limited nothing |
| [config-check-overlooks-a-drop-in](config-check-overlooks-a-drop-in.md) | `ferry-check-config` refused a file that leaves a required key to a unit's drop-in |
| [config-check-passes-a-bad-file](config-check-passes-a-bad-file.md) | `ferry-check-config` passed files that stop a program |
| [config-check-reads-as-root](config-check-reads-as-root.md) | an upgrade's check passed a file that only root could read, and the service could not start again |
| [config-check-refuses-a-sound-drop-in](config-check-refuses-a-sound-drop-in.md) | `ferry-check-config` refused a sound file for a drop-in that it could not expand |
| [config-plan-misreads-an-inventory](config-plan-misreads-an-inventory.md) | `ferry plan` forecast another fleet after a slip, and refused the API's own lists |
| [config-slips-are-misread](config-slips-are-misread.md) | slips in `agent.toml` and the hosts file were taken for other values |
| [config-toml-is-read-as-ini](config-toml-is-read-as-ini.md) | a `#` inside quotes cut a command short, and the rest was run |
| [controller-after-move-command-is-overtaken](controller-after-move-command-is-overtaken.md) | a guest's later moves overtook its after-move command |
| [controller-hung-disk-freezes-the-api](controller-hung-disk-freezes-the-api.md) | a hung disk froze the API during an outage of the store |
| [hung-temporary-folder-freezes-a-leader](controller-hung-temporary-folder-freezes-a-leader.md) | a before-move command's files were written on the cell's thread |
| [controller-leader-without-a-move-command-skips-it](controller-leader-without-a-move-command-skips-it.md) | a new leader ignored the commands around moves |
| [leader-without-hosts-keeps-its-cell](controller-leader-without-hosts-keeps-its-cell.md) | a leader that reached only the store kept its cell |
| [controller-memory-grows](controller-memory-grows.md) | a controller's memory was still growing after half an hour of chaos |
| [controller-misses-an-install](controller-misses-an-install.md) | a controller with old files kept a removed token and brought a retired authority back, and nothing said so |
| [controller-old-store-forgets-a-patch](controller-old-store-forgets-a-patch.md) | a host was opened in mid-patch after its store had gone back |
| [controller-reboot-forgets-a-failed-patch](controller-reboot-forgets-a-failed-patch.md) | a reboot of a controller's machine hid a failed patch |
| [controller-short-of-descriptors-keeps-a-cell](controller-short-of-descriptors-keeps-a-cell.md) | a controller kept a cell that it could not lead |
| [controller-short-of-descriptors](controller-short-of-descriptors.md) | a controller aborted if it was out of descriptors as it first led a cell, or heard a host |
| [controller-with-anothers-keys](controller-with-anothers-keys.md) | two controllers with one name took a cell from each other for ever |
| [dashboard-click-acts-on-something-else](dashboard-click-acts-on-something-else.md) | a click could resume a job, pause another, or retry a second host |
| [dashboard-lost-guest-stayed](dashboard-lost-guest-stayed.md) | a move's page said that a lost guest had stayed on its host |
| [dashboard-pause-gives-no-sign](dashboard-pause-gives-no-sign.md) | a button did not show that it waited, and its error outlasted the outage |
| [dashboard-repeats-a-resume](dashboard-repeats-a-resume.md) | one press of Resume was carried out twice, and undid a later pause |
| [dashboard-start-all-the-same](dashboard-start-all-the-same.md) | the dashboard's "Start all the same" was always refused |
| [dashboard-start-follows-an-old-plan](dashboard-start-follows-an-old-plan.md) | Start moved a guest under the words "No guest would move" |
| [dashboard-tells-of-the-past](dashboard-tells-of-the-past.md) | the dashboard showed old causes, 100% for a failed job, and obeyed a tremor |
| [dashboard-wrong-words](dashboard-wrong-words.md) | several pages misread a right answer |
| [deleted-guest-not-judged-after-resync](deleted-guest-not-judged-after-resync.md) | a leader went on seeking a deleted guest after its last host was heard |
| [deploy-attach-volumes-gives-two-disks-one-path](deploy-attach-volumes-gives-two-disks-one-path.md) | the example `attach-volumes` could give two disks one path |
| [deploy-check-host-fails-a-sound-host](deploy-check-host-fails-a-sound-host.md) | the example `check-host` failed a sound host |
| [deploy-grafana-shows-the-unknown-as-zero](deploy-grafana-shows-the-unknown-as-zero.md) | Grafana's dashboard showed 0 for what it did not know |
| [deploy-patch-host-fails-a-host-that-is-stopping](deploy-patch-host-fails-a-host-that-is-stopping.md) | the example `patch-host` failed a host that was rebooting as asked |
| [deploy-patch-host-fails-a-sound-host](deploy-patch-host-fails-a-sound-host.md) | the example `patch-host` failed a host for which it had only to wait |
| [deploy-patch-host-skips-a-needed-reboot](deploy-patch-host-skips-a-needed-reboot.md) | `patch-host` said that no reboot was pending after new microcode, or a kernel with the same release |
| [deploy-patch-host-succeeds-without-its-mirror](deploy-patch-host-succeeds-without-its-mirror.md) | the example `patch-host` succeeded with nothing upgraded |
| [deploy-patch-host-upgrades-a-host-that-has-a-vm](deploy-patch-host-upgrades-a-host-that-has-a-vm.md) | the example `patch-host` upgraded a host on which a VM had started |
| [deploy-patch-host-waits-for-a-refused-reboot](deploy-patch-host-waits-for-a-refused-reboot.md) | after one refusal of its reboot, `patch-host` waited until its time limit failed the host |
| [deploy-repeated-start-runs-outside-ferry](deploy-repeated-start-runs-outside-ferry.md) | a VM that was defined again while its enrolment waited ran outside Ferry |
| [deploy-start-vm-starts-a-second-copy](deploy-start-vm-starts-a-second-copy.md) | `start-vm` started a second copy of a VM that ran on another host |
| [deploy-switch-fails-the-shipped-health-check](deploy-switch-fails-the-shipped-health-check.md) | a switch that rebooted during `check-host` failed a sound host, and halted the roll |
| [election-blocks-a-lost-guests-deletion](election-blocks-a-lost-guests-deletion.md) | after an election, a lost guest could not be deleted if its host had been declared dead |
| [election-late-heartbeat](election-late-heartbeat.md) | a late heartbeat let two controllers answer as the leader of one cell |
| [enrolment-needs-room-twice](enrolment-needs-room-twice.md) | a domain could not be enrolled where it ran unless the host had room for a second copy |
| [events-abort-has-no-migration](events-abort-has-no-migration.md) | a move's events did not say who aborted it |
| [events-cordoned-host-is-patched-twice](events-cordoned-host-is-patched-twice.md) | a cordoned host went from `cordoned` back to `patching` |
| [events-election-announces-a-second-handover](events-election-announces-a-second-handover.md) | an election announced a handover that was long over |
| [events-host-changes-unannounced-in-an-election](events-host-changes-unannounced-in-an-election.md) | no event said that a host had returned during an election |
| [events-job-completes-too-soon](events-job-completes-too-soon.md) | a job was announced as completed when one of its cells was done |
| [events-lack-a-confirmed-request](events-lack-a-confirmed-request.md) | one controller's events lacked what another had shown |
| [events-last-event-is-stale](events-last-event-is-stale.md) | a running guest's last event said that it was deleted, and a cancelled job's that it was cancelling |
| [events-moves-push-out-the-audit-trail](events-moves-push-out-the-audit-trail.md) | a large roll pushed out the entry of who began it, and fewer events were kept than asked |
| [events-old-leader-has-the-last-word](events-old-leader-has-the-last-word.md) | a move's last event was `preparing`, after `aborted` |
| [events-restore-keeps-a-concern-from-the-pager](events-restore-keeps-a-concern-from-the-pager.md) | a concern that a backup had as open was never paged again |
| [events-verified-guest-is-deleted-twice](events-verified-guest-is-deleted-twice.md) | a guest that had been verified got two `deleted` events |
| [files-unreadable-counts-as-absent](files-unreadable-counts-as-absent.md) | four more places took an unreadable file for an absent one, or did not sync |
| [fleet-gauge-safe-in-mid-patch](fleet-gauge-safe-in-mid-patch.md) | an agent's gauge called its host safe to reboot while its patch command ran |
| [fleet-requests-forgotten](fleet-requests-forgotten.md) | a verification, its result, and the settlement of a conflict were undone by an election |
| [flipped-tag-empties-a-record](flipped-tag-empties-a-record.md) | one flipped bit got round a record's seal |
| [waiting-moves-keep-a-split-guest-from-its-forwarder](forwarding-waiting-moves-keep-a-split-guest-from-its-forwarder.md) | pre-copies took all of a third host's places |
| [full-destination-strands-a-guest](full-destination-strands-a-guest.md) | a guest on small pages was handed over to a full host, and the operator was told to mend the network |
| [fuzz-negative-bytes](fuzz-negative-bytes.md) | a stored job with a negative count of bytes was cast to an unsigned number |
| [going-back-gives-stale-pages](going-back-gives-stale-pages.md) | a downgrade in a first move's handover corrupted the VM |
| [guest-hang-before-the-first-run](guest-hang-before-the-first-run.md) | a move whose guest hung between its Load and its Run stood at 99%, and did not say why |
| [guest-old-process-outlives-an-evacuation](guest-old-process-outlives-an-evacuation.md) | an evacuation completed before its last guest's old process had ended |
| [guest-opens-for-nothing](guest-opens-for-nothing.md) | an escaped model guest could still empty another guest's image, and change its agent's files' modes |
| [guest-restarted-agent-forgets-a-dying-process](guest-restarted-agent-forgets-a-dying-process.md) | a restarted agent called its host safe while a process that it had killed was still ending |
| [guest-second-end-is-lost](guest-second-end-is-lost.md) | the leader could miss a move's second end, and so a guest's run on two hosts |
| [guest-second-run-of-a-dead-guest](guest-second-run-of-a-dead-guest.md) | a guest that had run twice was never said to have, if it died before its source was heard |
| [guest-second-run-untold](guest-second-run-untold.md) | a guest ran on both hosts, and its move stayed `completed` |
| [guest-shortage-frees-an-image](guest-shortage-frees-an-image.md) | an agent that was short of descriptors or memory for a moment freed an image that a split guest needed |
| [abort-gives-a-guest-back-to-a-dead-process](handover-abort-gives-a-guest-back-to-a-dead-process.md) | an abort lost a guest whose image had outlived its process |
| [crash-repeats-a-precopy](handover-crash-repeats-a-precopy.md) | a crash of a source's agent sent again all that had been sent |
| [guest-that-hung-as-its-move-ended-never-runs](handover-guest-that-hung-as-its-move-ended-never-runs.md) | a guest waited for ever for pages that had arrived |
| [hung-load-with-a-dead-source-never-ends](handover-hung-load-with-a-dead-source-never-ends.md) | no request could end the move of a guest that hung as it loaded |
| [restart-refuses-a-whole-guest-under-yama](handover-restart-refuses-a-whole-guest-under-yama.md) | a guest that had arrived whole was given back to a dead source |
| [restart-stops-a-precopy-until-it-is-reserved](handover-restart-stops-a-precopy-until-it-is-reserved.md) | a pre-copy resumed only when all of its memory had been reserved |
| [whole-guest-is-given-back-to-a-dead-process](handover-whole-guest-is-given-back-to-a-dead-process.md) | a slow guest was refused though its source could not run it |
| [whole-guest-is-given-back-to-a-dead-source](handover-whole-guest-is-given-back-to-a-dead-source.md) | a guest that had every page was refused, and so lost |
| [health-reads-sentences](health-reads-sentences.md) | a roll judged a host by the first words of a failed move's reason |
| [hosts-bare-qemu-is-safe](hosts-bare-qemu-is-safe.md) | a host was called safe, and patched, under a QEMU that libvirt had not started |
| [hosts-clone-gets-in-by-an-old-record](hosts-clone-gets-in-by-an-old-record.md) | a clone was taken for a reboot after its host had changed cells |
| [hosts-level-file](hosts-level-file.md) | a host went on reporting a patch level that its file no longer had |
| [hosts-mended-host-is-taken-for-a-clone](hosts-mended-host-is-taken-for-a-clone.md) | an old record kept a host with a new motherboard out for ever |
| [hosts-patch-host-reads-two-ids](hosts-patch-host-reads-two-ids.md) | the example `patch-host` skipped a reboot, and failed a healthy host |
| [hosts-probe-says-off-and-on](hosts-probe-says-off-and-on.md) | a power probe that printed `off` and then `on` had its host called dead |
| [hosts-reboot-forgets-a-cordon](hosts-reboot-forgets-a-cordon.md) | a host that rebooted while the store was down forgot its cordon |
| [hosts-restore-forgets-a-cordon](hosts-restore-forgets-a-cordon.md) | a confirmed cordon was lost in a restore |
| [hosts-restore-forgets-a-missed-word](hosts-restore-forgets-a-missed-word.md) | a cordon or a label that its host was away for went with the store |
| [hosts-restore-shows-a-lifted-reason](hosts-restore-shows-a-lifted-reason.md) | after a restore, a cordoned host was shown with the reason of an earlier cordon |
| [hosts-safe-in-mid-patch](hosts-safe-in-mid-patch.md) | a host was called safe to reboot while its patch command ran |
| [hosts-safe-without-its-mark](hosts-safe-without-its-mark.md) | a host was called safe to reboot, and booted open |
| [hosts-unknown-domain-is-safe](hosts-unknown-domain-is-safe.md) | a host that ran a domain unknown to Ferry was safe to reboot, and was patched first |
| [hung-temporary-folder-holds-a-move](hung-temporary-folder-holds-a-move.md) | a move waited without limit for its before-move command's files |
| [image-that-never-ran-is-kept](image-that-never-ran-is-kept.md) | a host kept a useless copy of a guest that had died on its source, and could not be evacuated |
| [jobs-abort-between-two-tries-stops-nothing](jobs-abort-between-two-tries-stops-nothing.md) | an abort succeeded, and its job then moved the guest |
| [anothers-selector-fails-a-job](jobs-anothers-selector-fails-a-job.md) | a job failed for lack of room, by another job's `--to-hosts` |
| [jobs-any-job-clears-a-failure](jobs-any-job-clears-a-failure.md) | any later job cleared the alert of a failed roll |
| [jobs-arrival-is-not-counted](jobs-arrival-is-not-counted.md) | a guest that had just arrived took no room, and kept no twin away |
| [booked-roll-keeps-a-moves-notice](jobs-booked-roll-keeps-a-moves-notice.md) | of two booked jobs, the earlier gave notice too late, and missed its window |
| [jobs-budget-is-exceeded-after-a-restore](jobs-budget-is-exceeded-after-a-restore.md) | after a restore, two guests with a budget of one moved at once |
| [jobs-busy-hosts-are-aborted](jobs-busy-hosts-are-aborted.md) | the moves to a busy host were aborted, and begun again, without end |
| [jobs-canary-in-each-cell](jobs-canary-in-each-cell.md) | a roll patched a host in every cell while its first canary soaked |
| [jobs-canary-proven-late](jobs-canary-proven-late.md) | a canary that soaked empty was proven by a guest of its last seconds |
| [jobs-cancel-after-an-election-leaves-a-host-closed](jobs-cancel-after-an-election-leaves-a-host-closed.md) | a cancelled roll left a host closed that had never been empty |
| [jobs-cancel-opens-a-host-that-said-safe](jobs-cancel-opens-a-host-that-said-safe.md) | a cancel opened a host that had said safe while it was cut off |
| [jobs-changed-level-skips-a-host](jobs-changed-level-skips-a-host.md) | a roll with no level never ran its patch command on a host |
| [jobs-complete-with-a-dead-guest](jobs-complete-with-a-dead-guest.md) | an evacuation exited with 0 although a guest that it had moved was dead |
| [jobs-crash-ends-a-patch](jobs-crash-ends-a-patch.md) | an agent's crash ends a patch before its reboot, which then kills guests |
| [jobs-crash-is-taken-for-a-reboot](jobs-crash-is-taken-for-a-reboot.md) | a host was opened before the reboot that its patch had arranged |
| [jobs-dead-canary](jobs-dead-canary.md) | a roll went on after its patch had killed the canary |
| [jobs-deleted-guest-is-back](jobs-deleted-guest-is-back.md) | a job says only "1 guest lost" after a guest that was deleted as lost has come back |
| [jobs-dry-run-ignores-a-returned-host](jobs-dry-run-ignores-a-returned-host.md) | a dry run found no room on a host that had just come back |
| [election-excuses-a-dead-canary](jobs-election-excuses-a-dead-canary.md) | a new leader took a dead canary to be off on purpose |
| [jobs-election-forgets-a-freeze](jobs-election-forgets-a-freeze.md) | a patched host's freeze counted for nothing if the leader changed before it ended |
| [jobs-election-loses-a-plan](jobs-election-loses-a-plan.md) | an election between the moves that make room left a job stuck, although its dry run fitted |
| [jobs-evacuated-host-fails](jobs-evacuated-host-fails.md) | an evacuated host failed a roll by being rebooted |
| [jobs-failed-patch-forgotten](jobs-failed-patch-forgotten.md) | a patch command that failed while its leader changed did not halt the roll |
| [jobs-false-progress](jobs-false-progress.md) | a roll showed 99% with one of three hosts patched, and a canary that was back as still patching |
| [jobs-fix-trusts-the-bad-patch](jobs-fix-trusts-the-bad-patch.md) | the roll of a fix makes hosts with the bad patch ordinary destinations |
| [jobs-frozen-hosts](jobs-frozen-hosts.md) | firmware that froze each whole host once reached every host |
| [jobs-full-folder](jobs-full-folder.md) | a full /dev/shm lost the word that a patch had failed |
| [jobs-guests-that-hang-together](jobs-guests-that-hang-together.md) | a roll goes on after several guests have hung together on a patched host, and woken |
| [jobs-halt-in-one-cell](jobs-halt-in-one-cell.md) | a halted roll went on patching in its other cells |
| [jobs-halted-roll-offers-hosts](jobs-halted-roll-offers-hosts.md) | a halted roll went on offering hosts for its patch |
| [jobs-handover-after-the-window](jobs-handover-after-the-window.md) | a guest was handed over, and a patch ran, after the job's window had closed |
| [jobs-held-roll-keeps-a-budget-from-a-rescue](jobs-held-roll-keeps-a-budget-from-a-rescue.md) | an urgent evacuation waited for a held roll |
| [jobs-hold-from-another-cell](jobs-hold-from-another-cell.md) | a roll flashed a patch that had halted a roll in another cell |
| [jobs-host-patched-keeps-its-level](jobs-host-patched-keeps-its-level.md) | a host that was marked as patched kept its old level |
| [job-awaits-room-that-cannot-help](jobs-job-awaits-room-that-cannot-help.md) | a job waited for a roll whose hosts could never take its guests |
| [job-gives-up-for-anothers-destination](jobs-job-gives-up-for-anothers-destination.md) | an evacuation failed for lack of room beside an empty host |
| [job-gives-up-in-a-paused-rolls-patch](jobs-job-gives-up-in-a-paused-rolls-patch.md) | the unmovable command ran for a guest whose room was about to return |
| [job-gives-up-on-a-smaller-hosts-patch](jobs-job-gives-up-on-a-smaller-hosts-patch.md) | the unmovable command runs for a guest whose room is about to return |
| [jobs-last-look-lets-other-cells-end](jobs-last-look-lets-other-cells-end.md) | a job's other cells ended while one waited for word of a guest |
| [jobs-late-part](jobs-late-part.md) | a job that was cancelled or paused in one cell then started in another |
| [jobs-leader-without-the-command](jobs-leader-without-the-command.md) | a leader that lacked the patch command opened a host in mid-patch |
| [jobs-lifted-failure](jobs-lifted-failure.md) | a failure that an operator had lifted closed its host again |
| [jobs-lost-guest-is-back](jobs-lost-guest-is-back.md) | a job said only "1 guest lost" after that guest had come back |
| [jobs-lowered-ceiling-is-exceeded](jobs-lowered-ceiling-is-exceeded.md) | a job of two cells started moves beyond its lowered max_in_flight |
| [jobs-move-ignores-a-hosts-new-labels](jobs-move-ignores-a-hosts-new-labels.md) | a guest was handed over to a host that no longer matched its selector |
| [jobs-moved-count](jobs-moved-count.md) | a job's count of moved guests went back |
| [jobs-old-disks-roll-opens-a-host](jobs-old-disks-roll-opens-a-host.md) | a roll that old disks brought back opened a host in a later patch |
| [jobs-old-health-check](jobs-old-health-check.md) | the health check of an earlier attempt opened a host after its second patch |
| [jobs-old-level-passes](jobs-old-level-passes.md) | a roll completed with its canary back at the old level |
| [jobs-old-patch-lock-displaces-a-newer-one](jobs-old-patch-lock-displaces-a-newer-one.md) | a restored lock made the controllers forget a patch that still ran |
| [jobs-old-roll-opens-a-host](jobs-old-roll-opens-a-host.md) | a roll on an old store opened a host that an evacuation had closed since |
| [jobs-one-reading-clears-a-slow-host](jobs-one-reading-clears-a-slow-host.md) | one high reading cleared a slow patched host |
| [jobs-orphan-of-an-aborted-move](jobs-orphan-of-an-aborted-move.md) | an evacuation failed because its host kept an image that nobody needed |
| [jobs-part-that-gave-up-raises-no-concern](jobs-part-that-gave-up-raises-no-concern.md) | nothing said that a job had given up in one cell |
| [jobs-patch-blamed-for-the-rack](jobs-patch-blamed-for-the-rack.md) | a roll blamed its patch for a flapping switch, and for a loss on a host that it had not touched |
| [jobs-rack-selector](jobs-rack-selector.md) | `--selector rack=r0` left out a host that the hosts file has in r0 |
| [jobs-refused-for-a-domain-that-has-left](jobs-refused-for-a-domain-that-has-left.md) | a job was judged by a census that was older than the operator's last `virsh` command |
| [rescue-awaits-a-forbidden-host](jobs-rescue-awaits-a-forbidden-host.md) | an urgent evacuation waited for a roll whose host its guest may not use |
| [jobs-rescue-clears-the-bad-patch](jobs-rescue-clears-the-bad-patch.md) | an urgent evacuation made a host with the bad patch an ordinary destination |
| [jobs-rescued-host-is-left-out](jobs-rescued-host-is-left-out.md) | a roll completed without a host that an urgent evacuation had taken |
| [jobs-restart-forgets-a-patch-lock](jobs-restart-forgets-a-patch-lock.md) | a controller that had just started let a host be opened in mid-patch |
| [jobs-restore-forgets-a-dead-controllers-patch](jobs-restore-forgets-a-dead-controllers-patch.md) | a host could be uncordoned in mid-patch after a restore, while the patch's controller was down |
| [jobs-restore-forgets-a-patch-lock](jobs-restore-forgets-a-patch-lock.md) | after a restore, a host could be uncordoned while its patch command ran |
| [jobs-restore-forgets-an-untried-canary](jobs-restore-forgets-an-untried-canary.md) | after a restore, nobody knew whether a host's patch had been proven |
| [jobs-restore-trusts-a-failed-host](jobs-restore-trusts-a-failed-host.md) | after a restore, a roll sent guests to firmware that had killed one |
| [jobs-restored-evacuation](jobs-restored-evacuation.md) | an evacuation from a backup completed while one of its hosts ran a guest |
| [jobs-restored-roll-blames-a-planned-reboot](jobs-restored-roll-blames-a-planned-reboot.md) | a restored roll failed a host for a reboot that an operator had made |
| [jobs-restored-roll-fails-a-sound-host](jobs-restored-roll-fails-a-sound-host.md) | a restored roll failed a host while it waited to be resumed |
| [jobs-restored-roll-opens-a-host](jobs-restored-roll-opens-a-host.md) | a paused roll from a backup opened a host that had been closed since |
| [jobs-retried-crash](jobs-retried-crash.md) | a patched host that crashed, and was retried while away, was never patched again |
| [jobs-retry-ceiling](jobs-retry-ceiling.md) | a host that was retried after its cell's turn exceeded the job's ceilings |
| [jobs-retry-taken-for-patched](jobs-retry-taken-for-patched.md) | a host that had only crashed was taken to be back from its patch |
| [jobs-retry-while-away](jobs-retry-while-away.md) | a host that was retried while it was away was patched beyond the ceiling |
| [jobs-reused-key-inherits-a-report](jobs-reused-key-inherits-a-report.md) | a new job's report added the moves of a forgotten one |
| [jobs-roll-and-move-never-end](jobs-roll-and-move-never-end.md) | a roll and a move of the same guest could both run for ever |
| [jobs-roll-by-hand-skips-a-host](jobs-roll-by-hand-skips-a-host.md) | a roll with no command and no level passed over a host |
| [jobs-roll-counts-on-a-cordoned-host](jobs-roll-counts-on-a-cordoned-host.md) | a roll is accepted on the strength of a cordoned host's room, and then fails for lack of it |
| [jobs-roll-does-not-count-a-death](jobs-roll-does-not-count-a-death.md) | a roll completed although a guest had died while it waited |
| [jobs-short-test-of-a-source](jobs-short-test-of-a-source.md) | a slow source whose last guest was small halted a roll |
| [jobs-skipped-patch-is-not-counted](jobs-skipped-patch-is-not-counted.md) | a roll patched more hosts at once than its ceiling |
| [jobs-slow-card](jobs-slow-card.md) | a card that slowed after one fast move went unnoticed |
| [jobs-slow-source-hides-firmware](jobs-slow-source-hides-firmware.md) | a canary with slow firmware passed if a very slow source fed it |
| [jobs-starved-uplink](jobs-starved-uplink.md) | behind a starved uplink, pre-copies were restarted in vain |
| [jobs-two-racks](jobs-two-racks.md) | a rack's evacuation left out a host whose agent named another rack |
| [jobs-uncordon-in-a-planned-reboot](jobs-uncordon-in-a-planned-reboot.md) | a patched host failed if it was uncordoned during a planned reboot |
| [jobs-uncordon-in-an-evacuation](jobs-uncordon-in-an-evacuation.md) | an uncordon succeeded, and its host stayed closed |
| [jobs-unlisted-canary](jobs-unlisted-canary.md) | a roll went on if its dead canary was taken out of the hosts file |
| [jobs-upgrade-tolerates-failures](jobs-upgrade-tolerates-failures.md) | a roll that 0.2 had begun went on past failed patches |
| [jobs-word-reaches-only-one-cell](jobs-word-reaches-only-one-cell.md) | a job's cells could disagree for ever about a pause or a change |
| [zeros-make-a-sound-host-seem-slow](jobs-zeros-make-a-sound-host-seem-slow.md) | a guest that was mostly zeros failed a sound canary |
| [keys-added-controller-gets-a-signing-key](keys-added-controller-gets-a-signing-key.md) | a controller that was added during a rotation could renew a thief |
| [keys-bad-certificate-blocks-a-revocation](keys-bad-certificate-blocks-a-revocation.md) | a fault in a controller's `tls-dir` kept a revocation from being read |
| [keys-chmod-undoes-a-withdrawal](keys-chmod-undoes-a-withdrawal.md) | a `chmod` of an old list undoes a withdrawal that only a dead controller had |
| [keys-empty-list](keys-empty-list.md) | an empty `revoked.txt` let every revoked key in |
| [keys-expired-host-stays-connected](keys-expired-host-stays-connected.md) | a host stayed in service after its certificate had expired |
| [keys-folder-of-0-2](keys-folder-of-0-2.md) | in a fleet that 0.2 set up, a rotation said that every member of the store lags |
| [keys-killed-rotation](keys-killed-rotation.md) | a rotation that was killed went on only with `--force` |
| [keys-new-key-is-not-renewed](keys-new-key-is-not-renewed.md) | a host that got a new key by a reload was left out of the next rotation |
| [keys-not-durable](keys-not-durable.md) | `ferry init` and `ferry keys` succeeded before their keys were on the disk |
| [keys-only-controller-is-replaced](keys-only-controller-is-replaced.md) | a controller that replaced the only one during a rotation got a signing key |
| [keys-restart-lets-a-withdrawn-token-back](keys-restart-lets-a-withdrawn-token-back.md) | a withdrawn token works again for good once the controller that lacks it has restarted |
| [keys-revoked-host-is-still-heard](keys-revoked-host-is-still-heard.md) | a host's reports were believed for up to a second after its key was revoked |
| [keys-rotation-voids-a-terms-proof](keys-rotation-voids-a-terms-proof.md) | after a rotation and a restore, a cell's only host that had not rebooted was locked out |
| [keys-slips-in-the-rule-of-withdrawals](keys-slips-in-the-rule-of-withdrawals.md) | a second rule to keep a withdrawal in force refused sound tokens and keys |
| [keys-withdrawal-reaches-one-controller](keys-withdrawal-reaches-one-controller.md) | a revoked key or a removed token still worked at a controller with an older file |
| [libvirt-abort-spoils-a-bitmap](libvirt-abort-spoils-a-bitmap.md) | an abort after the Load spoilt a qcow2 disk's backup bitmaps |
| [libvirt-aborted-move-leaves-a-tpm](libvirt-aborted-move-leaves-a-tpm.md) | a destination kept its waiting copy's TPM if the source gave the move up |
| [libvirt-arrival-takes-an-unknown-domains-cpu](libvirt-arrival-takes-an-unknown-domains-cpu.md) | an arriving VM was pinned to a CPU that a domain outside Ferry had to itself |
| [libvirt-autostart-gaps](libvirt-autostart-gaps.md) | `virsh autostart --disable` is confirmed beside Ferry's undefine or define, and is lost |
| [libvirt-autostart-is-lost](libvirt-autostart-is-lost.md) | a domain loses its autostart in a move, even in one that is aborted |
| [libvirt-backing-files](libvirt-backing-files.md) | a moved VM ran on another backing file |
| [libvirt-block-job](libvirt-block-job.md) | a move during `virsh blockpull` damaged the disk |
| [libvirt-block-nodes-are-polled](libvirt-block-nodes-are-polled.md) | while a VM's disk was gone, its QEMU was asked a dangerous question every second |
| [libvirt-blockpull-crash](libvirt-blockpull-crash.md) | Ferry's questions could crash a QEMU whose `virsh blockpull` was ending |
| [libvirt-changed-while-suspended](libvirt-changed-while-suspended.md) | a suspended VM could never move once its XML had changed, for a false reason |
| [libvirt-checkpoints](libvirt-checkpoints.md) | a move dropped a VM's checkpoints without a word |
| [libvirt-clock-offset-is-erased](libvirt-clock-offset-is-erased.md) | Ferry set a guest's clock to its host's |
| [libvirt-command-changes-what-a-vm-reads](libvirt-command-changes-what-a-vm-reads.md) | the command before a move could change a VM's file of UEFI variables, or a backing file |
| [libvirt-command-meets-the-stop](libvirt-command-meets-the-stop.md) | a command of libvirt's that met a VM's stop ended the VM, or lost its writes |
| [libvirt-cpu-feature-is-lost](libvirt-cpu-feature-is-lost.md) | a VM moved to a host that lacked one of its CPU features |
| [libvirt-crash-leaves-a-phantom-copy](libvirt-crash-leaves-a-phantom-copy.md) | a crash of libvirtd as it started a waiting copy left a paused domain for ever |
| [libvirt-creation-changes-the-definition](libvirt-creation-changes-the-definition.md) | a new VM's definition lacked its optional disks, and parts of its `<metadata>` |
| [libvirt-data-file](libvirt-data-file.md) | a moved VM ran on an old copy of its data |
| [libvirt-dead-keeper-leaves-a-tpm-behind](libvirt-dead-keeper-leaves-a-tpm-behind.md) | a source kept a VM's TPM if its keeper died too, and its libvirtd or agent then restarted |
| [libvirt-dead-keeper-lets-a-change-in](libvirt-dead-keeper-lets-a-change-in.md) | a source confirmed `virsh autostart` once its `ferry-qemu` and the keeper had died |
| [libvirt-dead-qemu-is-blamed-on-a-change](libvirt-dead-qemu-is-blamed-on-a-change.md) | a destination whose QEMU had died refused the VM because "the domain has changed" |
| [libvirt-dead-source-process-leaves-a-tpm-behind](libvirt-dead-source-process-leaves-a-tpm-behind.md) | a source kept a VM's TPM if its copy ended before the move did |
| [libvirt-definition-in-a-handover](libvirt-definition-in-a-handover.md) | a `virsh define` that succeeded while a cut held the handover was thrown away |
| [libvirt-definition-on-the-destination](libvirt-definition-on-the-destination.md) | a `virsh define` on a destination's waiting copy was thrown away |
| [libvirt-delete-does-not-close-the-disks](libvirt-delete-does-not-close-the-disks.md) | `ferry vm delete` lost writes that `virsh destroy` keeps |
| [libvirt-destroy-by-a-new-libvirtd-is-a-loss](libvirt-destroy-by-a-new-libvirtd-is-a-loss.md) | a `virsh destroy` was called a loss if its libvirtd died before QEMU had greeted it |
| [libvirt-destroy-in-the-stop](libvirt-destroy-in-the-stop.md) | a source that was destroyed between its stop and the commit ran on elsewhere, or was called lost and defined on no host |
| [libvirt-destroy-shows-as-lost](libvirt-destroy-shows-as-lost.md) | a `virsh destroy` whose libvirtd dies just after its signal shows as `lost` |
| [libvirt-dirty-log-floods-libvirtd](libvirt-dirty-log-floods-libvirtd.md) | the first move of an idle VM could stall its host's libvirtd |
| [libvirt-disk-grown](libvirt-disk-grown.md) | a VM could not write to the new part of a disk that was grown in mid-move |
| [libvirt-disks-reopened](libvirt-disks-reopened.md) | a VM overwrote its data disk if two disks traded names in mid-move |
| [libvirt-dry-run-misses-a-namesake](libvirt-dry-run-misses-a-namesake.md) | a dry run counted on a host that would refuse the VM for a namesake |
| [libvirt-dry-run-misses-sanlock](libvirt-dry-run-misses-sanlock.md) | a dry run counted on a host that refuses VMs under sanlock |
| [libvirt-dry-run-moves-an-enrolled-vm](libvirt-dry-run-moves-an-enrolled-vm.md) | a dry run fitted an enrolled VM whose every move was aborted |
| [libvirt-dry-run-passes-a-refused-domain](libvirt-dry-run-passes-a-refused-domain.md) | an enrolment's dry run passed domains that were then refused |
| [libvirt-dry-run-plans-an-impossible-move](libvirt-dry-run-plans-an-impossible-move.md) | a dry run planned moves that always failed |
| [libvirt-dump-in-a-handover](libvirt-dump-in-a-handover.md) | a `virsh dump` that waits out an aborted handover left the VM paused |
| [libvirt-ended-vm-is-called-enrolled](libvirt-ended-vm-is-called-enrolled.md) | `ferry vm enrol` said "enrolled" of a VM that had just shut down, and enrolled nothing |
| [libvirt-enrolled-at-home-is-only-presumed-lost](libvirt-enrolled-at-home-is-only-presumed-lost.md) | a VM that died with its host was said to be probably where it was |
| [libvirt-enrolled-flush-is-ignored](libvirt-enrolled-flush-is-ignored.md) | an enrolled VM moved although a disk's flush had failed |
| [libvirt-enrolled-hang-is-not-shown](libvirt-enrolled-hang-is-not-shown.md) | an enrolled VM whose QEMU hung was shown as running |
| [libvirt-enrolled-old-machine-never-moves](libvirt-enrolled-old-machine-never-moves.md) | an enrolled VM of the machine type 2.3 could not move |
| [libvirt-enrolled-vm-dies-with-its-old-qemu](libvirt-enrolled-vm-dies-with-its-old-qemu.md) | a split VM that was enrolled as it ran was lost if its old QEMU ended |
| [libvirt-enrolled-vm-is-misreported-without-libvirt](libvirt-enrolled-vm-is-misreported-without-libvirt.md) | an enrolled VM that ran was shown as stopped while libvirtd was down |
| [libvirt-enrolled-vm-pages](libvirt-enrolled-vm-pages.md) | a healthy enrolled VM raised a critical concern, and `ferry plan` counted on moving it |
| [libvirt-enrolment-by-postcopy](libvirt-enrolment-by-postcopy.md) | enrolling a domain with `virsh migrate --postcopy` destroyed the VM |
| [libvirt-enrolment-counts-memory-twice](libvirt-enrolment-counts-memory-twice.md) | `ferry enrol` found no room for domains on their own host |
| [libvirt-enrolment-fails-late](libvirt-enrolment-fails-late.md) | a VM whose enrolling migration failed at its end was shown on the wrong host, and then as shut down |
| [libvirt-enrolment-ignores-a-volumes-owner](libvirt-enrolment-ignores-a-volumes-owner.md) | a domain was enrolled although libvirt would give its volume to root |
| [libvirt-example-detaches-the-wrong-pool](libvirt-example-detaches-the-wrong-pool.md) | after a restore, `attach-volumes` stopped the pool where the VM ran |
| [libvirt-failed-enrolment](libvirt-failed-enrolment.md) | a VM that ran on was announced as lost when its enrolment was interrupted |
| [libvirt-failed-flush-outlasts-its-source](libvirt-failed-flush-outlasts-its-source.md) | a move never ended once its destination had failed to flush a TPM or UEFI variables |
| [libvirt-failed-write-passes-for-flushed](libvirt-failed-write-passes-for-flushed.md) | a move completed although its destination had failed to write a TPM's state or UEFI variables |
| [libvirt-first-definition-is-the-live-xml](libvirt-first-definition-is-the-live-xml.md) | a created VM could later start without its backing file |
| [libvirt-full-tmp-keeps-the-disks](libvirt-full-tmp-keeps-the-disks.md) | with /tmp full, a VM could not run again after an aborted move |
| [libvirt-given-back-vm-loses-its-autostart](libvirt-given-back-vm-loses-its-autostart.md) | an enrolled VM lost its autostart if its `ferry-qemu` died as it defined the domain again |
| [libvirt-guard-holds-a-host-up](libvirt-guard-holds-a-host-up.md) | the guard of a handover hung libvirtd, kept VMs on their host, or outlasted its move |
| [libvirt-guest-aborts-its-own-move](libvirt-guest-aborts-its-own-move.md) | a guest that set its clock aborted its own move |
| [libvirt-harmless-settings-are-refused](libvirt-harmless-settings-are-refused.md) | `<defaultiothread>`, or a cached disk for the next boot, kept a VM from moving |
| [libvirt-host-refuses-its-own-cpu](libvirt-host-refuses-its-own-cpu.md) | a host refused a CPU that it was running |
| [libvirt-hung-data-disk-strands-a-vm](libvirt-hung-data-disk-strands-a-vm.md) | a real VM could not leave a host whose data disk hung |
| [libvirt-hung-destination-holds-a-move](libvirt-hung-destination-holds-a-move.md) | a destination whose data disk hung neither took a real VM nor refused it |
| [libvirt-hung-storage-freezes-the-vm](libvirt-hung-storage-freezes-the-vm.md) | a whole VM stood still while the storage of an idle disk hung |
| [libvirt-hung-uefi-disk-freezes-a-leaving-vm](libvirt-hung-uefi-disk-freezes-a-leaving-vm.md) | a move stopped a VM for as long as its source's disk for UEFI variables hung |
| [libvirt-keeper-deletes-a-definition](libvirt-keeper-deletes-a-definition.md) | an enrolled VM lost its definition if its `ferry-qemu` died in a handover while libvirtd was down |
| [libvirt-keeper-of-reverts](libvirt-keeper-of-reverts.md) | the keeper of reverts let a VM start without an enrolment |
| [libvirt-killed-vm-shut-itself-down](libvirt-killed-vm-shut-itself-down.md) | a VM that a signal had killed was said to have shut itself down |
| [libvirt-late-answer-kills-an-enrolled-vm](libvirt-late-answer-kills-an-enrolled-vm.md) | a libvirtd that restarted while QEMU was slow to obey Ferry ended the VM |
| [libvirt-lease-is-lost](libvirt-lease-is-lost.md) | a lock manager holds no lease for a VM that Ferry has created or moved |
| [libvirt-linked-clone-is-refused](libvirt-linked-clone-is-refused.md) | a backing file named by `../` was said to be outside `vm-folders` |
| [libvirt-live-change-meets-the-stop](libvirt-live-change-meets-the-stop.md) | a live change that libvirt confirms just before the stop is lost in the move |
| [libvirt-long-chain-wedges-a-vm](libvirt-long-chain-wedges-a-vm.md) | a disk with 26 backing files wedged its VM's `ferry-qemu` for good |
| [libvirt-long-cut-leaves-a-tpm](libvirt-long-cut-leaves-a-tpm.md) | a destination kept a TPM's state if its source was unheard for a minute |
| [libvirt-long-xml-silences-a-host](libvirt-long-xml-silences-a-host.md) | a VM with more than 1 MiB of XML had its host's reports refused |
| [libvirt-lost-vm-loses-cached-writes](libvirt-lost-vm-loses-cached-writes.md) | deleting a lost VM lost what its QEMU had cached |
| [libvirt-macvtap-stays-down](libvirt-macvtap-stays-down.md) | a VM with a macvtap card has no network after its move or its creation |
| [libvirt-managed-save](libvirt-managed-save.md) | a VM was started beside an old managed save of itself |
| [libvirt-memory-binding-is-lost](libvirt-memory-binding-is-lost.md) | a domain's `<numatune>` did not bind its RAM |
| [libvirt-migrated-domain-is-called-lost](libvirt-migrated-domain-is-called-lost.md) | a VM that `virsh migrate` had taken away was called lost when its old host died |
| [libvirt-missed-reboot-holds-too-briefly](libvirt-missed-reboot-holds-too-briefly.md) | a `virsh reboot` that Ferry had missed held an enrolled VM for only 5 minutes |
| [libvirt-missing-guards-fail-open](libvirt-missing-guards-fail-open.md) | hosts took VMs whose QEMU runs as root, and moved VMs under sanlock |
| [libvirt-move-erases-the-console-log](libvirt-move-erases-the-console-log.md) | every move, even an aborted one, erased a VM's console log |
| [libvirt-move-freezes-a-vm-whose-idle-disk-hangs](libvirt-move-freezes-a-vm-whose-idle-disk-hangs.md) | a try to move a VM froze it for as long as the storage of an idle disk hung |
| [libvirt-move-kills-a-vm-without-disks](libvirt-move-kills-a-vm-without-disks.md) | a move ended the QEMU of a paused VM that had been enrolled by migration, or dumped |
| [libvirt-move-leaves-things-behind](libvirt-move-leaves-things-behind.md) | a host kept a TPM's secrets or a definition of a VM that it did not run, or lacked that of one that had died there |
| [libvirt-move-removes-a-socket](libvirt-move-removes-a-socket.md) | a move removed the Unix socket of a VM's channel |
| [libvirt-namesake-is-destroyed](libvirt-namesake-is-destroyed.md) | a move undefined another domain of the same name, and overwrote its UEFI variables |
| [libvirt-nested-guest-goes-by-hybrid](libvirt-nested-guest-goes-by-hybrid.md) | a VM that could run VMs moved in hybrid mode |
| [libvirt-no-move-to-qemu-10](libvirt-no-move-to-qemu-10.md) | no VM with a writable disk file could move to a host with QEMU 10.0 |
| [libvirt-old-bridge-is-demanded](libvirt-old-bridge-is-demanded.md) | a VM that was rewired to another bridge can go only to hosts that have the old one |
| [libvirt-panic-at-the-stop](libvirt-panic-at-the-stop.md) | a VM that panics just before its stop was moved, and shown as running |
| [libvirt-panic-is-called-a-shutdown](libvirt-panic-is-called-a-shutdown.md) | a VM that panicked was said to have shut itself down |
| [libvirt-panic-unseen](libvirt-panic-unseen.md) | VMs that panicked on a patch were shown as running, and the roll completed |
| [libvirt-panicked-vm-leaves-its-variables](libvirt-panicked-vm-leaves-its-variables.md) | a VM that panicked at its stop moved without its UEFI variables |
| [libvirt-plan-misses-a-namesake](libvirt-plan-misses-a-namesake.md) | a plan counts on a host whose old definition refuses a VM |
| [libvirt-plugged-disk-is-cached](libvirt-plugged-disk-is-cached.md) | a disk from a plain `virsh attach-disk` moved with the host's cache on |
| [libvirt-power-off-loses-the-definition](libvirt-power-off-loses-the-definition.md) | a VM that powered off around its handover was defined on no host |
| [libvirt-power-off-unseen](libvirt-power-off-unseen.md) | a VM that had powered off while libvirtd was down was shown as running |
| [libvirt-qed-disk-is-not-refused](libvirt-qed-disk-is-not-refused.md) | every waiting copy of a VM that wrote to a QED disk aborted |
| [libvirt-qemu-10-saves-a-vm-that-is-still-stopping](libvirt-qemu-10-saves-a-vm-that-is-still-stopping.md) | a handover by QEMU 10's dirty log ended a KVM guest |
| [libvirt-ram-keeper-ends-too-soon](libvirt-ram-keeper-ends-too-soon.md) | the keeper of an enrolled VM's RAM ends at a declaration, and is not replaced |
| [libvirt-reboot-stays-off](libvirt-reboot-stays-off.md) | a VM that moved after `virsh reboot` stayed off |
| [libvirt-refusal-gives-no-reason](libvirt-refusal-gives-no-reason.md) | `virsh` sometimes did not say why a second copy of a VM was refused |
| [libvirt-refusal-resets-the-monitor](libvirt-refusal-resets-the-monitor.md) | a refused `virsh start` could say "Invalid file descriptor" instead of Ferry's reason |
| [libvirt-refused-start-is-called-a-loss](libvirt-refused-start-is-called-a-loss.md) | an enrolled domain whose start was refused was shown as lost |
| [libvirt-repeated-disk-error-looks-like-a-suspension](libvirt-repeated-disk-error-looks-like-a-suspension.md) | under QEMU 10 a VM stayed stopped after its storage had room again |
| [libvirt-resized-vm-restarts-outside-ferry](libvirt-resized-vm-restarts-outside-ferry.md) | a resized VM with a snapshot runs outside Ferry after a quick destroy and start |
| [libvirt-resized-while-suspended](libvirt-resized-while-suspended.md) | a suspended VM could never move once its disk was grown, for a false reason |
| [libvirt-resume-loses-writes](libvirt-resume-loses-writes.md) | `virsh resume` on a move's waiting copy made the moved VM lose disk writes |
| [libvirt-revert-and-restart-are-confused](libvirt-revert-and-restart-are-confused.md) | a revert was taken for a restart, and ended the VM, and a restart was taken for a revert |
| [libvirt-revert-ends-a-vm](libvirt-revert-ends-a-vm.md) | `virsh snapshot-revert` ended a VM, or had a running one called lost |
| [libvirt-revert-to-another-size](libvirt-revert-to-another-size.md) | a revert to a snapshot with another size of memory ended the VM, and failed |
| [libvirt-rollback-of-an-early-snapshot](libvirt-rollback-of-an-early-snapshot.md) | a rollback in a VM's definition was undone, if its snapshot was taken just after a move |
| [libvirt-rollback-undone](libvirt-rollback-undone.md) | a move undid a rollback in a VM's definition |
| [libvirt-rom-size-is-found-after-the-stop](libvirt-rom-size-is-found-after-the-stop.md) | a ROM or firmware of another size was refused only after the VM had stopped |
| [libvirt-running-enrolled-vm-is-shown-as-stopped](libvirt-running-enrolled-vm-is-shown-as-stopped.md) | a running enrolled VM was shown as stopped if libvirtd died inside its handover |
| [libvirt-save-loses-the-definition](libvirt-save-loses-the-definition.md) | a handover during `virsh save` removed the domain's definition from every host |
| [libvirt-saved-definition-not-synced](libvirt-saved-definition-not-synced.md) | a domain was undefined before the copy of its definition was on disk |
| [libvirt-saved-vm-cannot-be-restored](libvirt-saved-vm-cannot-be-restored.md) | a VM could not be restored after `virsh managedsave`, and Nova then deleted its memory |
| [libvirt-second-reboot](libvirt-second-reboot.md) | a guest that had ignored one `virsh reboot` could be left off by a second |
| [libvirt-set-of-pins-takes-reserved-cpus](libvirt-set-of-pins-takes-reserved-cpus.md) | an arriving vCPU that was pinned to a set of CPUs landed on reserved ones |
| [libvirt-setmem-is-undone](libvirt-setmem-is-undone.md) | a suspended VM's second move undid a `virsh setmem` |
| [libvirt-several-cores-pin-a-vm](libvirt-several-cores-pin-a-vm.md) | a VM with several cores in a socket could not move to QEMU 10.0 |
| [libvirt-shared-pins](libvirt-shared-pins.md) | a VM that shared its pinned CPUs landed on one that another VM had to itself |
| [libvirt-sleeping-vm](libvirt-sleeping-vm.md) | a VM that was asleep was reset by its move |
| [libvirt-slow-looks-abort-a-move](libvirt-slow-looks-abort-a-move.md) | a slow libvirtd aborted a move that it had answered in time |
| [libvirt-slow-reboot-stays-off](libvirt-slow-reboot-stays-off.md) | a VM that took over 5 minutes to obey `virsh reboot` was moved, and stayed off |
| [libvirt-snapshot-at-arrival](libvirt-snapshot-at-arrival.md) | a snapshot just after a move was missing from the definition, or a rollback of it was undone |
| [libvirt-snapshot-of-the-waiting-copy](libvirt-snapshot-of-the-waiting-copy.md) | a snapshot of a move's waiting copy split the VM from its definition |
| [libvirt-snapshots-crash-a-vm](libvirt-snapshots-crash-a-vm.md) | ordinary external snapshots crashed a VM under QEMU 7.2 |
| [libvirt-source-called-dead-can-never-be-emptied](libvirt-source-called-dead-can-never-be-emptied.md) | a source that was wrongly called dead after a failed flush keeps its image |
| [libvirt-stall-misses-asynchronous-faults](libvirt-stall-misses-asynchronous-faults.md) | under KVM a guest hung for 25 s, and its stall did not grow |
| [libvirt-stall-with-spare-vcpus](libvirt-stall-with-spare-vcpus.md) | the stall of a VM with room for more vCPUs left out all its waits for pages |
| [libvirt-storage-blip-kills-an-arriving-disk](libvirt-storage-blip-kills-an-arriving-disk.md) | one failed read on the destination killed a qcow2 disk, and the move completed |
| [libvirt-suspend-after-a-disk-error](libvirt-suspend-after-a-disk-error.md) | `virsh suspend` was undone for a VM that an operator had once resumed after a full disk |
| [libvirt-suspend-during-a-disk-error](libvirt-suspend-during-a-disk-error.md) | `virsh suspend` of a VM that a disk error has stopped succeeds, and the VM later runs |
| [libvirt-suspend-in-a-handover](libvirt-suspend-in-a-handover.md) | `virsh suspend` during a handover succeeded, and the VM ran on |
| [libvirt-suspend-of-a-waiting-copy](libvirt-suspend-of-a-waiting-copy.md) | `virsh suspend` on a destination's waiting copy succeeds, and the VM then runs |
| [libvirt-suspended-uefi](libvirt-suspended-uefi.md) | a suspended VM's UEFI variables did not reach its new host's file |
| [libvirt-suspended-vm-without-disks](libvirt-suspended-vm-without-disks.md) | after an aborted move, a suspended VM never took its disks back |
| [libvirt-tpm-is-not-flushed](libvirt-tpm-is-not-flushed.md) | a source erased a TPM's state before the destination's copy was on disk |
| [libvirt-tray-and-balloon](libvirt-tray-and-balloon.md) | after a move libvirt has an open CD tray as closed, and the balloon at the wrong size |
| [libvirt-unchecked-cpu-is-refused](libvirt-unchecked-cpu-is-refused.md) | a VM was not created with a CPU model that libvirt would have started |
| [libvirt-unguarded-moments](libvirt-unguarded-moments.md) | libvirt confirms a command at a moment at which nothing guards the domain, and the move loses it |
| [libvirt-unheard-power-off-is-lost](libvirt-unheard-power-off-is-lost.md) | an enrolled VM that powered off while libvirtd was down was called lost |
| [libvirt-unheard-reboot-pins-a-vm](libvirt-unheard-reboot-pins-a-vm.md) | an enrolled VM that rebooted while libvirtd restarted could never move |
| [libvirt-unwatched-end-is-a-loss](libvirt-unwatched-end-is-a-loss.md) | an enrolled VM that was shut down while it had no `ferry-qemu` was called lost |
| [libvirt-valid-domains-are-misread](libvirt-valid-domains-are-misread.md) | domains that libvirt takes were refused, for false reasons |
| [libvirt-vm-arrives-with-a-disk-error](libvirt-vm-arrives-with-a-disk-error.md) | a VM that moved while its storage was full stayed stopped, and was shown as running |
| [libvirt-vm-cannot-leave-ferry](libvirt-vm-cannot-leave-ferry.md) | no command released a running VM, and one that libvirt had migrated could not be enrolled again |
| [libvirt-waiting-backup-keeps-a-vm-stopped](libvirt-waiting-backup-keeps-a-vm-stopped.md) | an enrolled VM stayed stopped after an abort for as long as a backup lasted |
| [libvirt-waiting-command-kills-an-enrolled-vm](libvirt-waiting-command-kills-an-enrolled-vm.md) | a command that waited in a handover ended an enrolled VM's QEMU |
| [libvirt-waiting-command](libvirt-waiting-command.md) | a command that had waited out a refused handover ended the VM, or left its definition on an old disk |
| [libvirt-waiting-enrolment-is-lost](libvirt-waiting-enrolment-is-lost.md) | a running VM is announced as lost if the host that it is enrolled on reboots before it arrives |
| [libvirt-watchdog-at-the-stop](libvirt-watchdog-at-the-stop.md) | a move ran a VM again that its watchdog had paused as it was saved |
| [libvirt-withheld-proof-ends-with-its-vm](libvirt-withheld-proof-ends-with-its-vm.md) | a VM that shut down while its proof was withheld could not be enrolled again |
| [libvirt-withheld-proof-is-shown-too-soon](libvirt-withheld-proof-is-shown-too-soon.md) | a host erased the only saved TPM of a VM when that VM's next move began |
| [arriving-guest-takes-its-memory-twice](memory-arriving-guest-takes-its-memory-twice.md) | a split guest without huge pages took nearly twice its size |
| [enrolled-vms-room-is-given-away](memory-enrolled-vms-room-is-given-away.md) | a host gave a guest the memory that a running domain had yet to touch |
| [moved-guest-grows-and-kills-a-resident](memory-moved-guest-grows-and-kills-a-resident.md) | a host took a guest for whose untouched pages it had no room |
| [other-program-takes-a-sparse-guests-room](memory-other-program-takes-a-sparse-guests-room.md) | a partly touched guest's reservation was not safe from other programs |
| [overcommitted-boot-is-forgotten](memory-overcommitted-boot-is-forgotten.md) | with `overcommit`, a restarted agent gave a booting model guest's room away |
| [restart-forgets-a-booting-guests-memory](memory-restart-forgets-a-booting-guests-memory.md) | a restarted agent gave away the memory of a guest that was still booting |
| [scan-skips-a-freed-page-table](memory-scan-skips-a-freed-page-table.md) | on some kernels a hybrid move could miss pages that a balloon had discarded |
| [second-move-of-a-grown-guest-crawls](memory-second-move-of-a-grown-guest-crawls.md) | a guest that had grown during one move stood nearly still in its next |
| [sparse-guest-dies-beside-its-own-reservation](memory-sparse-guest-dies-beside-its-own-reservation.md) | a guest died as it arrived, though all its memory was reserved |
| [touched-zeros-show-too-little-progress](memory-touched-zeros-show-too-little-progress.md) | a move's size counted zeros, and its progress did not |
| [unreadable-limits-admit-a-guest](memory-unreadable-limits-admit-a-guest.md) | an agent that could not read its free memory took any guest |
| [zeros-touched-in-a-precopy-get-no-memory](memory-zeros-touched-in-a-precopy-get-no-memory.md) | a guest died on pages that had been reserved for it |
| [nova-source-reboots-before-the-last-steps](nova-source-reboots-before-the-last-steps.md) | a roll could reboot a source before Nova had finished its migrations |
| [old-settlement-loses-a-moved-guest](old-settlement-loses-a-moved-guest.md) | after a restore, a running guest was shown as lost for good |
| [passes-guest-is-split-on-a-poor-path](passes-guest-is-split-on-a-poor-path.md) | a busy guest was split in a brownout, or between the flaps of a switch |
| [passes-hung-receiver](passes-hung-receiver.md) | a guest was stopped for 5 s, for a waiting process that had hung long before |
| [passes-outrunners-are-split-at-once](passes-outrunners-are-split-at-once.md) | behind a flapping switch, all of the guests that must be split could be at once |
| [passes-owner-cannot-forbid-a-split](passes-owner-cannot-forbid-a-split.md) | no policy could keep a guest from being split |
| [passes-patient-move-is-called-stuck](passes-patient-move-is-called-stuck.md) | a job was called stuck while its move made later passes |
| [passes-writers-share-an-uplink](passes-writers-share-an-uplink.md) | busy guests were all split, though each could have gone whole alone |
| [plan-forecasts-a-mode-that-a-vm-cannot-get](plan-forecasts-a-mode-that-a-vm-cannot-get.md) | forecasts ignored what each VM could do |
| [plan-says-that-it-fits](plan-says-that-it-fits.md) | `ferry plan` said "It fits" of rolls that could not be done |
| [planner-kept-spread-narrows](planner-kept-spread-narrows.md) | a group gathered in one rack although its policy forbade that |
| [planner-running-vm-has-no-group](planner-running-vm-has-no-group.md) | a running VM could not be given an anti-affinity group, so an evacuation put two replicas on one host |
| [precopy-stays-in-a-black-hole-for-bulk](precopy-stays-in-a-black-hole-for-bulk.md) | a pre-copy whose bulk lanes lost their large packets never ended |
| [recover-discards-a-newer-disk](recover-discards-a-newer-disk.md) | a recovery dropped confirmed writes that another member's sound disk held |
| [replaced-member-still-votes](replaced-member-still-votes.md) | a store member that was replaced at another address still counted towards the majority |
| [restore-deletion-misses-a-presumed-loss](restore-deletion-misses-a-presumed-loss.md) | after a second restore, a deletion was called done while its guest ran |
| [returned-guest-gets-a-new-key](returned-guest-gets-a-new-key.md) | a guest that had come back from a false loss was shown in a false conflict |
| [returned-guests-move-stays-lost](returned-guests-move-stays-lost.md) | a guest came back after it was deleted as lost, and its move stayed `lost` |
| [roll-after-a-restore-overtakes-a-flashing-canary](roll-after-a-restore-overtakes-a-flashing-canary.md) | a roll that was submitted again gave an untried patch to a second host |
| [roll-by-hand-after-a-restore-offers-a-second-host](roll-by-hand-after-a-restore-offers-a-second-host.md) | a roll with no command called a second host safe while its canary was down |
| [roll-resumed-by-an-older-leader-stays-held](roll-resumed-by-an-older-leader-stays-held.md) | a roll that was resumed under 0.4 was held for ever by the next leader |
| [rolls-any-halt-keeps-a-hold](rolls-any-halt-keeps-a-hold.md) | a short silence closed every patched host of a roll whose window had closed |
| [rolls-bad-patch-is-cleared-without-proof](rolls-bad-patch-is-cleared-without-proof.md) | a bad or untried patch was trusted again with no new evidence |
| [rolls-booked-move-restarts-a-notice](rolls-booked-move-restarts-a-notice.md) | each hold of a roll started a guest's notice again |
| [rolls-busy-cell-loses-its-course](rolls-busy-cell-loses-its-course.md) | a job that had passed its rehearsal failed half way in a busy cell |
| [canary-awaits-a-kept-images-room](rolls-canary-awaits-a-kept-images-room.md) | a roll waited for ever for room on its canary |
| [rolls-canary-cancelled-under-0-4](rolls-canary-cancelled-under-0-4.md) | the canary of a roll that was cancelled under 0.4 got `never_canary` guests |
| [rolls-canary-is-discarded-as-its-guest-arrives](rolls-canary-is-discarded-as-its-guest-arrives.md) | a late report cost a canary its soak |
| [rolls-canary-is-proven-by-a-suspended-vm](rolls-canary-is-proven-by-a-suspended-vm.md) | a VM that executed nothing proved a canary |
| [rolls-canary-of-one-kind-loses-its-place](rolls-canary-of-one-kind-loses-its-place.md) | a second canary was patched if the hosts had kinds of hardware |
| [rolls-canary-passes-despite-a-restart](rolls-canary-passes-despite-a-restart.md) | a canary passed although its guest had restarted on it |
| [rolls-cells-await-a-canary-for-ever](rolls-cells-await-a-canary-for-ever.md) | a cell waited for a canary that no other cell would ever pass |
| [rolls-changed-ceiling-is-exceeded](rolls-changed-ceiling-is-exceeded.md) | a patch began above a ceiling that had been lowered |
| [rolls-dry-run-fits-a-job-that-cannot-finish](rolls-dry-run-fits-a-job-that-cannot-finish.md) | a dry run fitted a job that then moved nothing |
| [rolls-each-kind-has-a-canary-at-once](rolls-each-kind-has-a-canary-at-once.md) | each kind of hardware had its canary at the same time |
| [rolls-election-fails-a-host-of-a-silent-rack](rolls-election-fails-a-host-of-a-silent-rack.md) | a new leader failed a host that was away with its whole rack |
| [rolls-election-forgets-a-hosts-speed](rolls-election-forgets-a-hosts-speed.md) | a slow canary passed after an election |
| [rolls-election-shortens-the-longest-patch](rolls-election-shortens-the-longest-patch.md) | a roll began a patch that could not end in its window |
| [rolls-failed-roll-clears-its-canary](rolls-failed-roll-clears-its-canary.md) | the end of a failed roll made its untried canary an ordinary host |
| [rolls-finished-cell-is-not-watched](rolls-finished-cell-is-not-watched.md) | a cell that had ended its part saw no harm while the job ran on |
| [rolls-firmware-that-silences-a-rack-reaches-two](rolls-firmware-that-silences-a-rack-reaches-two.md) | firmware that cut off its rack was given to a second rack |
| [rolls-first-patch-outlasts-the-window](rolls-first-patch-outlasts-the-window.md) | a roll began its first patch just before its window closed |
| [rolls-flapping-rack-is-not-set-aside](rolls-flapping-rack-is-not-set-aside.md) | a roll began hosts in a rack that was known to flap |
| [rolls-flapping-rack-loses-its-witness](rolls-flapping-rack-loses-its-witness.md) | a roll patched all of a flapping rack, and then halted for its flaps |
| [rolls-former-cell-holds-a-roll](rolls-former-cell-holds-a-roll.md) | a cell that had left the hosts file held rolls for ever |
| [rolls-found-host-gives-a-second-canary](rolls-found-host-gives-a-second-canary.md) | a roll took a canary in the step in which it found another |
| [rolls-guest-moves-to-and-fro](rolls-guest-moves-to-and-fro.md) | a roll moved one guest to and fro beside another roll's canary |
| [rolls-halt-for-what-the-patch-did-not-do](rolls-halt-for-what-the-patch-did-not-do.md) | a planned reboot, or the last patch's harm, halted a sound roll |
| [rolls-harm-holds-only-some-rolls](rolls-harm-holds-only-some-rolls.md) | a roll flashed on although its patch had done harm elsewhere |
| [rolls-held-canary-loses-its-place](rolls-held-canary-loses-its-place.md) | a new roll offered a second host while an earlier roll's canary was being flashed |
| [rolls-hidden-speed-passes-slow-firmware](rolls-hidden-speed-passes-slow-firmware.md) | slow firmware passed if nobody had timed its host |
| [rolls-hold-for-a-pilot-never-ends](rolls-hold-for-a-pilot-never-ends.md) | a hold for another roll's host never became a halt |
| [host-called-dead-keeps-its-turn](rolls-host-called-dead-keeps-its-turn.md) | a roll patched a second canary when a host came back from the dead |
| [rolls-host-changes-cell](rolls-host-changes-cell.md) | a roll forgot a canary that changed cells, and a patch that failed meanwhile |
| [rolls-hung-and-vetoed-guests-stop-a-roll](rolls-hung-and-vetoed-guests-stop-a-roll.md) | a host with a hung guest and a vetoed one kept a roll of width one from all other hosts |
| [rolls-hung-guest-stops-a-narrow-roll](rolls-hung-guest-stops-a-narrow-roll.md) | one hung guest kept a roll of width one from all other hosts |
| [rolls-idle-roll-keeps-a-rescue-from-making-room](rolls-idle-roll-keeps-a-rescue-from-making-room.md) | a roll that was booked for tomorrow kept a rescue from making room |
| [rolls-job-awaits-a-cancelled-rolls-canary](rolls-job-awaits-a-cancelled-rolls-canary.md) | a job waited for ever for the canary of a cancelled roll |
| [rolls-job-gives-up-on-room-that-is-briefly-away](rolls-job-gives-up-on-room-that-is-briefly-away.md) | a job said "fits nowhere" of a cell that was not steady |
| [rolls-last-host-keeps-its-old-level](rolls-last-host-keeps-its-old-level.md) | the last host of a roll by hand showed its old level for good |
| [rolls-late-firmware-silences-more-racks](rolls-late-firmware-silences-more-racks.md) | firmware that silenced racks after its canary had passed went on to every rack |
| [left-out-canary-frees-its-place](rolls-left-out-canary-frees-its-place.md) | a second canary was patched while the first was down |
| [rolls-merge-clears-a-bad-patch](rolls-merge-clears-a-bad-patch.md) | a patch that had halted its roll was trusted once its host had changed cells |
| [rolls-move-and-roll-await-each-other](rolls-move-and-roll-await-each-other.md) | a roll and a move of a `never_canary` guest waited for each other |
| [move-keeps-an-empty-canary-soaking](rolls-move-keeps-an-empty-canary-soaking.md) | a roll and a move wait for each other while the canary soaks empty |
| [rolls-never-canary-guest-goes-to-a-canary](rolls-never-canary-guest-goes-to-a-canary.md) | a guest with `never_canary` was the first on an unproven patch |
| [rolls-notice-keeps-another-job-from-making-room](rolls-notice-keeps-another-job-from-making-room.md) | one job's notice failed another job |
| [rolls-old-loss-is-blamed-on-a-later-patch](rolls-old-loss-is-blamed-on-a-later-patch.md) | a guest that died before its host's patch halted a roll |
| [rolls-one-proof-opens-every-cell](rolls-one-proof-opens-every-cell.md) | one proven host let a host of every cell be patched |
| [rolls-one-vm-stops-a-roll](rolls-one-vm-stops-a-roll.md) | one VM that no host would take stopped a whole roll |
| [rolls-other-moves-restart-an-empty-canarys-soak](rolls-other-moves-restart-an-empty-canarys-soak.md) | any move in the cell started an empty canary's soak again |
| [rolls-passed-turn-keeps-its-places](rolls-passed-turn-keeps-its-places.md) | a cell that passed its turn kept the places that the next one needed |
| [rolls-paused-roll-fails-a-waiting-host](rolls-paused-roll-fails-a-waiting-host.md) | a pause used up a host's patch deadline |
| [rolls-plan-counts-a-notice-twice](rolls-plan-counts-a-notice-twice.md) | `ferry plan` counted a notice once for each cell |
| [rolls-rehearsal-ignores-the-canary](rolls-rehearsal-ignores-the-canary.md) | a job passed its rehearsal, and failed half way |
| [rolls-rescue-frees-a-canarys-place](rolls-rescue-frees-a-canarys-place.md) | an urgent evacuation of a canary let the next host be patched |
| [rolls-restore-hides-a-canary](rolls-restore-hides-a-canary.md) | after a restore, a new roll took a second canary |
| [rolls-restored-roll-exceeds-its-ceiling](rolls-restored-roll-exceeds-its-ceiling.md) | a restored roll took a host down beside one that it had taken down since the backup |
| [rolls-restored-roll-skips-its-soaks](rolls-restored-roll-skips-its-soaks.md) | a restored roll soaked no host that was patched after its backup |
| [rolls-retried-host-is-patched-beside-a-canary](rolls-retried-host-is-patched-beside-a-canary.md) | a host that was retried while away took no place in its roll |
| [rolls-returned-canary-stops-the-next-roll](rolls-returned-canary-stops-the-next-roll.md) | a cancelled roll's canary holds a later roll whenever it is silent |
| [roll-and-move-await-a-canary](rolls-roll-and-move-await-a-canary.md) | a roll and a move waited for each other for ever |
| [rolls-roll-fails-for-the-room-of-a-discarded-canary](rolls-roll-fails-for-the-room-of-a-discarded-canary.md) | a roll failed for want of room while its first canary stood empty |
| [rolls-roll-ignores-if-unmovable-for-a-crowded-host](rolls-roll-ignores-if-unmovable-for-a-crowded-host.md) | `if_unmovable` was ignored if each guest fitted, but not all |
| [rolls-roll-with-to-hosts-never-soaks](rolls-roll-with-to-hosts-never-soaks.md) | a roll patched every host with no soak, if no guest could go to its canary |
| [rolls-room-is-held-for-a-guest-that-keeps-its-spread](rolls-room-is-held-for-a-guest-that-keeps-its-spread.md) | room was kept for ever for a guest that could not use it |
| [rolls-room-is-made-on-bad-firmware](rolls-room-is-made-on-bad-firmware.md) | a guest stepped aside to a patch that had killed a guest |
| [rolls-room-of-another-job](rolls-room-of-another-job.md) | a job misjudged room that another job was using |
| [rolls-short-switch-outage-halts-a-roll](rolls-short-switch-outage-halts-a-roll.md) | an outage of a switch of about 3 s halted a good roll |
| [rolls-silent-rack-stops-later-cells](rolls-silent-rack-stops-later-cells.md) | a silent rack kept every later cell from its turn |
| [rolls-skipped-host-is-not-watched](rolls-skipped-host-is-not-watched.md) | a roll fed guests to a skipped host that had its bad patch, and never halted |
| [rolls-slow-host-forgets-its-sources](rolls-slow-host-forgets-its-sources.md) | a sound canary failed as slow, with no source left to test |
| [rolls-slow-last-source-halts-a-roll](rolls-slow-last-source-halts-a-roll.md) | a small roll halted for a slow source that was its last unpatched host |
| [rolls-slow-source-is-never-tested](rolls-slow-source-is-never-tested.md) | a sound host failed for a slow source whose guests were all being copied |
| [rolls-stopped-roll-offers-hosts](rolls-stopped-roll-offers-hosts.md) | a roll that had stopped still called hosts safe to patch |
| [rolls-turn-passes-while-a-patch-runs](rolls-turn-passes-while-a-patch-runs.md) | a cell passed its turn while a patch command still ran |
| [rolls-veto-stops-the-making-of-room](rolls-veto-stops-the-making-of-room.md) | a veto or a notice kept a job from making room for other hosts |
| [rotation-renews-the-thief](rotation-renews-the-thief.md) | the recipe for a stolen signing key gave the thief a new certificate |
| [short-destination-kills-a-resident](short-destination-kills-a-resident.md) | a move to a host that was short of memory killed its agent again and again, and at times a guest |
| [sizes-abort-freezes-a-giant](sizes-abort-freezes-a-giant.md) | aborting a pre-copy froze a large guest for seconds |
| [sizes-giant-is-stopped-into-a-cut](sizes-giant-is-stopped-into-a-cut.md) | a large guest was committed to a destination that was already cut off |
| [sizes-ragged-map-starts-over](sizes-ragged-map-starts-over.md) | a large page map held bulk transfer back, and began again on each channel |
| [sparse-guest-outgrows-its-room](sparse-guest-outgrows-its-room.md) | a guest on small pages that grew during its pre-copy was handed over without its memory |
| [stall-forgets-a-stop-across-a-restart](stall-forgets-a-stop-across-a-restart.md) | a stop of 12 s was reported as 10 ms of stall |
| [stall-of-a-halted-guest-counts-twice](stall-of-a-halted-guest-counts-twice.md) | a move of 21 s showed 33 s of stall |
| [status-backup-labels-stay](status-backup-labels-stay.md) | a backup's labels stayed on a guest that had moved with newer ones |
| [status-backup-says-never-started](status-backup-says-never-started.md) | after a restore, a guest that had run and been lost was shown as never started |
| [status-completed-before-ran-twice](status-completed-before-ran-twice.md) | a move was called completed outright, before its source had been heard |
| [status-dead-in-a-backup](status-dead-in-a-backup.md) | after a restore, a running guest got 404 if the backup had its host as dead |
| [status-deleted-guest-is-presumed-lost](status-deleted-guest-is-presumed-lost.md) | a guest that is being deleted is shown as presumed lost |
| [status-deleted-guest-returns-in-another-cell](status-deleted-guest-returns-in-another-cell.md) | a deleted guest came back as lost when its host joined another cell |
| [status-deletion-after-a-restore](status-deletion-after-a-restore.md) | after a restore, a guest was called deleted while it ran |
| [status-deletion-changes-a-lost-moves-figures](status-deletion-changes-a-lost-moves-figures.md) | deleting a lost guest changed its move's stall and epoch |
| [status-election-clears-a-silence](status-election-clears-a-silence.md) | an election says for a second that a silent host is no longer a concern |
| [status-election-clears-a-silent-racks-concerns](status-election-clears-a-silent-racks-concerns.md) | an election cleared the concerns of a silent rack's guests |
| [status-election-clears-an-old-trouble](status-election-clears-an-old-trouble.md) | an election cleared a presumed loss and a stuck job for five minutes |
| [status-election-forgets-rejected-frames](status-election-forgets-rejected-frames.md) | an ended move's count of rejected frames fell at an election |
| [status-election-gives-a-false-cause](status-election-gives-a-false-cause.md) | a move that an election cut short was called outdated |
| [status-election-shows-no-pages-missing](status-election-shows-no-pages-missing.md) | a new leader showed a split guest with no page missing |
| [status-ended-move-denies-its-stall](status-ended-move-denies-its-stall.md) | a stall of 14 s was given as at most 3 ms |
| [status-first-controller-pages-nothing-of-a-cut-off-cell](status-first-controller-pages-nothing-of-a-cut-off-cell.md) | a guest's loss was not paged while the first controller could not reach its leader |
| [status-forgotten-shutdown](status-forgotten-shutdown.md) | a VM that had shut down is called lost once the store has gone back |
| [status-gauge-after-a-failed-patch](status-gauge-after-a-failed-patch.md) | an agent's gauge called its host safe to reboot in the middle of a flash |
| [status-hung-guest-is-blamed-on-the-write-tracker](status-hung-guest-is-blamed-on-the-write-tracker.md) | a hung guest's move failed as `writes_untracked` |
| [status-image-confirms-an-old-loss](status-image-confirms-an-old-loss.md) | after a restore, a running guest was shown as lost because a host had its frozen image |
| [status-job-metrics-go-back](status-job-metrics-go-back.md) | a running job's metrics fell when one cell's part of it ended |
| [status-labels-after-a-restore](status-labels-after-a-restore.md) | a restore put old labels back on a guest that had moved since |
| [status-loss-in-a-backup](status-loss-in-a-backup.md) | a restored backup showed a running guest as lost |
| [status-lost-move-count](status-lost-move-count.md) | a lost move showed no page missing, beside its missing ranges |
| [status-lost-move-forgets-its-stall](status-lost-move-forgets-its-stall.md) | a move with 7.5 s of stall was shown as lost with none |
| [status-lost-pages-after-a-restore](status-lost-pages-after-a-restore.md) | a lost move was shown without its missing pages |
| [status-lost-with-both-halves](status-lost-with-both-halves.md) | a guest stayed lost while both of its hosts reported their halves |
| [status-member-without-a-vote](status-member-without-a-vote.md) | a store member that stayed a learner raised no concern |
| [status-new-leader-names-no-silence](status-new-leader-names-no-silence.md) | for a second after a restart nothing needed attention, beside a silent host |
| [status-new-subject-unannounced](status-new-subject-unannounced.md) | a second lost guest was never paged if the first was deleted at that moment |
| [status-next-move-is-charged-to-the-last](status-next-move-is-charged-to-the-last.md) | a guest's next move was charged as stall to its last one |
| [status-old-narrowing-raises-a-concern-again](status-old-narrowing-raises-a-concern-again.md) | a move to a named host raised `spread_narrowed` |
| [status-orphans-stall-stands-still](status-orphans-stall-stands-still.md) | the stall of a halted guest stood still once its loss was retracted |
| [status-outage-never-cleared](status-outage-never-cleared.md) | a page about the store was never cleared if its controller restarted |
| [status-pairs-a-new-leader-with-an-old-term](status-pairs-a-new-leader-with-an-old-term.md) | `/v1/status` shows one term with two leaders |
| [status-patching-with-guests](status-patching-with-guests.md) | after a restore, a host with guests was listed as patching |
| [status-pause-clears-a-silence](status-pause-clears-a-silence.md) | a silent host was announced as cleared when a move of its paused |
| [status-quarantine-is-called-silence](status-quarantine-is-called-silence.md) | a job said that a quarantined host was silent or flapping |
| [status-rejected-frames-of-one-end](status-rejected-frames-of-one-end.md) | a move showed the rejected frames of only one of its ends |
| [status-restart-clears-concerns](status-restart-clears-concerns.md) | a controller that had restarted told the pager that a loss had cleared |
| [status-restart-renews-a-grace](status-restart-renews-a-grace.md) | a critical concern was only a notice after a controller's restart |
| [status-restore-calls-a-completed-move-lost](status-restore-calls-a-completed-move-lost.md) | after a restore, a completed move was called lost because its guest had died later |
| [status-restore-doubts-a-loss](status-restore-doubts-a-loss.md) | after a restore, a proven loss is only presumed until every host is heard |
| [status-restore-drops-a-label](status-restore-drops-a-label.md) | a restore took a confirmed label from a guest |
| [status-restore-erases-a-gone-hosts-loss](status-restore-erases-a-gone-hosts-loss.md) | a restore erased a loss that the guest's own host could not tell of |
| [status-restore-erases-a-leaving-guests-loss](status-restore-erases-a-leaving-guests-loss.md) | a restore erased the loss of a guest that had died while it moved |
| [status-restore-erases-a-loss](status-restore-erases-a-loss.md) | a guest that had been shown as lost was gone after a restore |
| [status-returning-controller-clears-a-loss](status-returning-controller-clears-a-loss.md) | a controller that had been cut off announced a loss as cleared |
| [status-safe-before-a-roll-opens](status-safe-before-a-roll-opens.md) | a host was called safe to reboot just before its roll opened it |
| [status-safe-for-the-boot-before](status-safe-for-the-boot-before.md) | a host was called safe to reboot for a boot that had ended |
| [status-second-copy-raises-no-alarm](status-second-copy-raises-no-alarm.md) | a VM ran on two hosts with one UUID, and nothing needed attention |
| [status-shown-shutdown-becomes-a-loss](status-shown-shutdown-becomes-a-loss.md) | a VM that was shown as `shut_down` became `lost` when its host rebooted |
| [status-silent-rack-leaves-out-split-guests](status-silent-rack-leaves-out-split-guests.md) | a silent rack was said to have 0 guests, though split guests needed it |
| [store-backup-gives-up](store-backup-gives-up.md) | a backup said that a busy store had no majority |
| [store-backup-hangs](store-backup-hangs.md) | a backup waited for ever for a member that had just died |
| [backup-keeps-a-corrupt-alarm](store-backup-keeps-a-corrupt-alarm.md) | a backup under the alarm CORRUPT replaced the good one |
| [store-backup-replaces-a-fifo](store-backup-replaces-a-fifo.md) | `ferry-store backup` replaced a FIFO or a device with a file |
| [backup-replaces-a-link](store-backup-replaces-a-link.md) | `backup LINK` replaced the link, and left the file on the other disk old |
| [store-copy-and-its-source-wait-for-each-other](store-copy-and-its-source-wait-for-each-other.md) | a member that had copied damage, and the damaged one, waited for each other |
| [store-copy-of-two-databases](store-copy-of-two-databases.md) | a sound member that was sent a snapshot called itself damaged, and left the store without a majority |
| [cut-label-keeps-the-store-down](store-cut-label-keeps-the-store-down.md) | a label that was cut short passed for another store's |
| [store-disk-lost-during-a-rejoin](store-disk-lost-during-a-rejoin.md) | one lost disk left the store waiting for an operator |
| [store-draft-fills-the-disk](store-draft-fills-the-disk.md) | a failed checkpoint took the disk's last byte |
| [failed-first-start-needs-a-recovery](store-failed-first-start-needs-a-recovery.md) | a new store never formed after its first etcd had failed twice |
| [store-full-tmpfs-blames-the-disks](store-full-tmpfs-blames-the-disks.md) | a store whose tmpfs was full said that its disks were gone |
| [store-half-stored-decision](store-half-stored-decision.md) | a leader that died in a large write left half of it |
| [store-hung-learner](store-hung-learner.md) | a learner whose etcd hung kept every restarted member out |
| [init-overwrites-what-is-there](store-init-overwrites-what-is-there.md) | a second `ferry init` undid edits, and could replace the first tokens |
| [store-init-stops-updating-a-client-file](store-init-stops-updating-a-client-file.md) | `ferry init` took its own list of controllers for an edited one |
| [store-large-disk](store-large-disk.md) | a store near 2 GiB never restarted |
| [store-late-restored-member-wipes-the-store](store-late-restored-member-wipes-the-store.md) | a second restored member, started late, replaced a store that had confirmed writes |
| [member-that-cannot-start-keeps-the-store-down](store-member-that-cannot-start-keeps-the-store-down.md) | one full tmpfs kept two sound members from forming the store |
| [member-with-the-older-etcd-is-locked-out](store-member-with-the-older-etcd-is-locked-out.md) | a restore on a member with etcd 3.5 locked out those with 3.4 |
| [moved-members-never-form-a-store](store-moved-members-never-form-a-store.md) | members whose addresses changed while the store was stopped never formed it again |
| [store-no-keeper](store-no-keeper.md) | a member ran without its keeper of snapshots, and only logged that |
| [old-store-prevails-over-a-store-of-one](store-old-store-prevails-over-a-store-of-one.md) | a store that was recovered with fewer members lost to the one that it had replaced |
| [store-one-address-skips-the-second-member](store-one-address-skips-the-second-member.md) | one `--store` address silently turns the second member's check off |
| [one-lost-disk-is-called-a-majority](store-one-lost-disk-is-called-a-majority.md) | one lost disk kept the store down, if a power cut came while another member caught up |
| [store-one-members-word](store-one-members-word.md) | a controller took one checked member's word |
| [store-overlapping-backups](store-overlapping-backups.md) | two backups to one file ruined it, though one said that it had saved the store |
| [recover-advises-a-replaced-stores-disk](store-recover-advises-a-replaced-stores-disk.md) | with a damaged label, `recover` advised a disk from before the last restore |
| [store-recover-ignores-a-disk](store-recover-ignores-a-disk.md) | `recover` began an empty store beside a whole disk |
| [store-replay-carries-out-a-refused-write](store-replay-carries-out-a-refused-write.md) | after `clear-alarm`, a power cut lost confirmed writes |
| [store-restore-with-a-slow-clock](store-restore-with-a-slow-clock.md) | a store that is restored under a slow clock gives way to the old one |
| [store-restored-member-wipes-a-waiting-store](store-restored-member-wipes-a-waiting-store.md) | a second restored member replaces a store of which it can reach only one disk |
| [status-passes-members-it-did-not-compare](store-status-passes-members-it-did-not-compare.md) | `status` exited with 0 beside a member whose records differed |
| [store-of-five-confirms-on-two-disks](store-store-of-five-confirms-on-two-disks.md) | a store of five confirmed writes that only two disks held |
| [two-restores-confirm-writes-at-once](store-two-restores-confirm-writes-at-once.md) | two members that were both restored confirmed writes in two stores |
| [suite-api-test-races-with-a-reload](suite-api-test-races-with-a-reload.md) | a test took its first picture of the fleet while hosts were connecting again |
| [suite-audit-forgets-the-leaders-cut](suite-audit-forgets-the-leaders-cut.md) | the audit blamed a leader for presuming a loss too soon |
| [suite-dashboards-job-ends-too-soon](suite-dashboards-job-ends-too-soon.md) | a browser's test waited in vain to see a resumed job run |
| [suite-frozen-host-runs-on](suite-frozen-host-runs-on.md) | a move could finish on a host that the lab had frozen |
| [suite-lab-starves](suite-lab-starves.md) | in a large fleet on a slow machine, the lab and the controllers got almost no CPU |
| [suite-libvirtd-stays-down](suite-libvirtd-stays-down.md) | a host of the lab sometimes came back from a power cut without libvirt |
| [suite-linux-hangs-in-getrandom](suite-linux-hangs-in-getrandom.md) | the lab's Linux guest once hung in `getrandom` as it booted |
| [suite-linux-never-boots](suite-linux-never-boots.md) | the lab's Linux guest now and then hung as it booted |
| [suite-members-databases-differ](suite-members-databases-differ.md) | a reproducer waited for a checkpoint that could never be so large |
| [suite-mixed-roll-waits-for-the-wrong-attempt](suite-mixed-roll-waits-for-the-wrong-attempt.md) | a test changed leaders before the patch that it waited for |
| [suite-night-counts-a-vcpu-that-runs](suite-night-counts-a-vcpu-that-runs.md) | a browser test waited for two blocked vCPUs, and only one had reason to block |
| [suite-races-in-tests](suite-races-in-tests.md) | several tests could fail, or miss a fault, by their own timing |
| [suite-record-on-a-disk-adds-waits](suite-record-on-a-disk-adds-waits.md) | a unit test's guest counted waits for its own record |
| [suite-scenes-share-a-core](suite-scenes-share-a-core.md) | two scenes loaded the same core, and one failed |
| [suite-simulator-misses-a-deletion](suite-simulator-misses-a-deletion.md) | the simulator's checker blamed Ferry for carrying out a deletion |
| [black-hole-for-bulk-lanes-is-never-left](transport-black-hole-for-bulk-lanes-is-never-left.md) | a split guest stayed on a path that dropped its bulk lanes' large packets |
| [transport-black-hole-on-a-thin-link](transport-black-hole-on-a-thin-link.md) | on a thin link, getting round a black hole takes 12 to 25 s or more |
| [transport-crawl-on-needless-losses](transport-crawl-on-needless-losses.md) | after a thin spell, moves crawled on a machine that was short of CPU |
| [transport-crawl-under-a-needless-bbr](transport-crawl-under-a-needless-bbr.md) | a move that began behind a deep queue crawled once that queue had gone |
| [transport-late-host-keeps-a-hung-stream](transport-late-host-keeps-a-hung-stream.md) | a pre-copy that waited for its turn could stay on a hung stream for ever |
| [transport-rare-loss-makes-a-link-lossy](transport-rare-loss-makes-a-link-lossy.md) | one needless retransmission had a sound link treated as lossy |
| [restart-forgets-a-moves-route](transport-restart-forgets-a-moves-route.md) | a restarted destination dialled only what its first order had named |
| [transport-return](transport-return.md) | after a few outages of the main network, a pre-copy took over 10 s to resume |
| [slow-forwarders-are-never-replaced](transport-slow-forwarders-are-never-replaced.md) | a split guest took turns among three slow forwarders |
| [two-false-reasons](two-false-reasons.md) | a loss and a slow start were each put down to the wrong thing |
| [upgrade-clears-a-bad-patch](upgrade-clears-a-bad-patch.md) | an upgrade of the controller released the rolls that a halted one held |
| [upgrade-going-back-breaks-a-host](upgrade-going-back-breaks-a-host.md) | going back to 0.3 could leave a host without its agent, or an enrolled VM unable to move |
| [upgrade-going-back-keeps-a-pool-short](upgrade-going-back-keeps-a-pool-short.md) | after going back to 0.3, a host never got its huge pages back |
| [upgrade-in-an-arrival-pins-the-vm](upgrade-in-an-arrival-pins-the-vm.md) | a VM that began to arrive during an upgrade could not be moved again |
| [upgrade-leader-of-0-3](upgrade-leader-of-0-3.md) | a leader of 0.3 could not move an enrolled VM, and a job's failure went unannounced |
| [upgrade-mixed-fleet-opens-a-host-before-its-reboot](upgrade-mixed-fleet-opens-a-host-before-its-reboot.md) | a leader of 0.4 opened a host of a new roll before its reboot |
| [upgrade-vm-restarts-on-an-older-agent](upgrade-vm-restarts-on-an-older-agent.md) | a VM that was started again on an agent of 0.4.0 was shown in conflict |
| [vms-bare-qemus-size-is-misread](vms-bare-qemus-size-is-misread.md) | the size of a bare QEMU with a DIMM, or with no `-m`, is misread |
| [many-long-xmls-silence-a-host](vms-many-long-xmls-silence-a-host.md) | a healthy host's report grew too long to send |
| [vms-unlisted-vm-is-not-counted](vms-unlisted-vm-is-not-counted.md) | the RAM of a VM that no libvirt lists was taken for free |
| [webhooks-files-differ-in-silence](webhooks-files-differ-in-silence.md) | one controller's narrower filter dropped a page for all |
| [webhooks-filter-matches-nothing](webhooks-filter-matches-nothing.md) | a slip in a webhook's filter paged nobody |
| [webhooks-reload-clears-a-failure](webhooks-reload-clears-a-failure.md) | a reload or a crash cleared the concern of a webhook that still failed |
