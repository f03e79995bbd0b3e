# Every change of 0.3
*2027-01-08*

This is the whole list, as it stood when 0.3 was released, with each new field. [The changelog](../CHANGELOG.md) keeps what an operator must know or do. 0.4 has replaced some of these rules.

**If you run 0.2, upgrade**
- **A completed move could have zeros in place of pages, and nothing said so** (B1). It was seen on Linux 6.1, which is Debian 12's, and on 6.12, when the kernel
  relocated a page as the move began. Ferry can't tell afterwards which guests were hit, so restart those that 0.2 has moved.
- **A guest that was resumed on its source after the handover ran on both hosts,** and the move completed with wrong pages (B2).
- **One store member with a higher number could make the working majority discard its disks** (B10).
- **One HTTP request with no credentials could abort any controller or agent,** or fill its memory (B20).
- A real VM's writes could go to its other disk, if their paths were swapped on the destination (B50).

**Fixes for guests**
- A page is sent as zeros only if it was read as zeros or is proven to be a hole. Before Linux 6.5 that makes very sparse guests much slower to move.
- A guest that is resumed on its source after the handover is stopped, and none of its pages is served. It is given back, or reported lost, unless every page had already arrived. **That move ends in the new state `ran_twice`,** to which `completed` can change once its source is heard.
- Each of a real VM's disks and backing files must be the same one, in the same place. A block device needs an identifier in sysfs.
- Disks' paths are checked again at the handover, and the offer names the backing files that libvirt has found by itself. A VM with a disk file that its XML does not name (a qcow2 data file, a local `volume`) can't move.
- A real VM that has panicked is `unresponsive`, and does not move. A disk that is resized after the offer aborts the move; the sizes travel with the VM's state. An enrolment outlasts a failed `virsh migrate`.
- A real VM waits to move while it has a block job, which a move could make lose data; while it sleeps, as a move reset it; and for up to 5 minutes after its power button is pressed.
  A host that keeps a managed save of a VM refuses to create or receive it.
- A host is safe to reboot, and its evacuation completes, only once its last guest's old process has ended, or 30 s after it was killed.
- `ferry vm create` exits with 5, and no longer with 1, if its guest is stopped, unresponsive, presumed lost or in conflict.
- A settlement in a restored backup no longer has a running guest called lost. The record of a deletion has a new field, `grant_key`.
- After a restore, a guest that another cell has found is no longer listed twice for good. A host's record has a new field, `is_silent_alone`.
- A leader closes the link of a host whose certificate has expired, or whose key has changed. `HeldKeys` has a new field, `key`.
- A real VM that panics just before its stop stays paused, and is shown as crashed. Its saved state has a new field, `panicked`.
- A move becomes `ran_twice` even if its guest has died or been deleted by the time that its source is heard.
- `GET /v1/hosts?selector=` has a new field, `undecided_hosts`, for the hosts whose labels are not known.
- A slip in one controller's hosts file no longer undoes a later cordon or uncordon. A host's record dates each such change, in `changed_at`.
- Real VMs: `virsh suspend` lasts after a disk error; a move keeps the console's log; an aborted move keeps a definition that was given in its handover; a rollback of an early snapshot lasts; and the stall counts for a VM with spare vCPUs.
  A VM can't move with a disk that was plugged in with no cache mode, nor while it is suspended, if its XML has changed since an aborted move.
- `virsh suspend` on a source that has stopped the VM for a handover is refused. It succeeded, and the VM ran on. To that end **libvirt now shows such a copy as `pmsuspended`,** and no longer as `paused`.
- A live change to a real VM, such as `virsh blkdeviotune`, that is confirmed just before its stop aborts the move. It was lost.
- A real VM that panics, and that libvirt then ends, is `lost`. It was said to have shut itself down.
- A real VM that powers off while libvirtd is down is shown as `stopped` until libvirt ends or restarts it. It was shown as running. A guest's status has a new field, `powered_off`.
- An enrolment outlasts a `virsh start` that is refused because the domain's memory has changed. The domain was only shut off, and was shown as lost.
- A `virsh dump` that begins while Ferry has a running VM stopped now fails, with `try-again` in its error, and the VM runs on. It succeeded, and left the VM paused.
- A `virsh define` on a move's destination, while its copy waits, lasts if the move completes. It was thrown away.
- A real VM that listens on a Unix socket of its own under `vm-folders` can't move. The move removed that socket.
- A real VM that powers off just before or after its handover stays defined on that host. It was defined nowhere.
- The copy of a definition in `definitions/` is synced before its domain is undefined.
- A definition or a live change that libvirt confirms on a source after the VM has stopped there is saved in a file. The agent has a new event for it, `change_left_behind`, and a counter.
- A paused VM waits to move if it has not run since libvirt dumped, restored or migrated it. Its move ended its QEMU. A dump no longer hides a crash.
- An agent gives a real VM 9 s to stop, where it gave 5 s, since a stop asks libvirt twice.
- An enrolment whose `virsh migrate` fails at its very end waits for the next. It was shown as running, and then as shut down.
- An enrolment that goes before its domain has come is `presumed_lost`, with that reason, and no longer `lost`, unless that domain was running on the same host. A guest's status, its condition and its record have a new field, `awaits_domain`.
- A real VM needs the bridges that it uses now, and no longer those that it was created with. A guest's status and its condition have a new field, `bridges`.
- An agent that lacks the descriptors or memory to open a dead guest's image exits, and leaves the image to the next. It freed it, which could lose a split guest.
- `ferry vm enrol` exits with 1 for a guest that has shut down and has not been deleted. It could say "enrolled".
  It exits with 5 for one that is presumed lost or in conflict.
- The move of a VM whose XML has grown past 1 MiB is aborted with that reason. The leader refused its host's reports.
- A clone of a source can no longer leave the true source with an image that nothing frees. `SourceGone` has a new field.
- `virsh migrate --postcopy` into an enrolment fails at once; it destroyed the VM. `virsh` always says why a second copy was refused.
- A restarted agent takes charge of hung guests, keeps a refusal, releases completed guests, finishes a pre-copy with no controller, and starts whatever is in its run folder.
- A source that has rebooted no longer tells its destination that the image is gone, since it could be a clone. The destination keeps its half until `ferry vm delete`.
- Moves resume, and hosts reach their controllers, on paths with a round trip of up to about 2 s, beside a frozen peer, and while agents are starved of CPU.
- A pre-copy resumes within 10 s however often the main network has failed. Moves regain their speed after a thin spell on a path whose round trip varies.
- Hosts with many moves and too little CPU no longer make it worse by dialling again and again, and the leader no longer aborts all their moves after 3 s of silence. A hung stream there is probed after 1.5 s.
- On a link with under about 65 kbit/s for each move, every guest's first page goes before any other, and hosts report every 1.4 s.
- If such a link begins to drop large packets, split guests change to small segments within about 7 s. They could fail to for 25 s or more.
- Page faults count against `bandwidth_mbit`, and wait for it, so a low cap slows a busy split guest. Stale frames are counted while their move lasts and for an hour more, and a fenced lane that has to be reset is counted too.

**Fixes for what was confirmed**
- A guest that only a restored backup names can't be deleted while another cell has a host that is unheard since. It could be called deleted while it ran there. A leader's answer to another controller has a new field, `is_only_in_backup`.
- A working majority of the store never yields to another store. A damaged disk is detected and catches up, unless it has entries that the others lack: then the members wait for an operator.
  A disk that may hold anything unique stays in `set-aside/`.
- Each stored value has a checksum of itself and its key. Controllers, members, `backup` and `recover` refuse a damaged record, and name it. A store of one then stays down until it is restored.
- A store whose disks take over 10 s to read restarts. `ferry-store recover --others-are-gone` asks silent members for 5 s before it passes over their disks.
- A running member whose records differ from another's checks its own database, and `ferry-store status` shows the difference and exits with 5. A member's status has a new field for that.
- A running member whose records differ from a majority's stops and catches up. The store comes back by itself if one member loses its disk while another catches up.
- A controller believes the store only once a second member has confirmed each answer. That doubles its calls, and **it must reach two members,** unless only one votes.
- A store member that joins votes only once a majority of the voters hold the same records, and one that is sent a snapshot stops if it then differs from another. A copy of a damaged member confirmed its wrong answers.
- A store member that returns keeps its disk and stays out if the voters contradict it and may be copies of one damaged member. It used to copy them, which lost a confirmed write. A member's status has a new field, `origin`.
- `ferry-store backup` waits up to 15 s for a busy store, no longer hangs on a dead member, and saves nothing while members' records are known to differ.
- Backups to one file take turns, by `FILE.lock`. Two at once could ruin it.
- While a member is silent, `ferry-store recover --from` is refused if the clock is behind the backup's date. The old store could prevail.
- A deletion waits while its guest may be on an unheard host, for which a guest's record has a new field. After a restore, a guest that has moved gets its labels from its host, and can't be relabelled until that host reports.
- An `anti_affinity` or a `patch_level` with an unprintable character gets 400.
- The controller's unit has a `StateDirectory`, so that a page about the store is cleared even after a restart.
- A real VM that has checkpoints of libvirt's can't move, since a move dropped them. A suspended VM waits to move if it has UEFI variables.
- A member that lists only itself begins no store if its disk or its keys name others. With an empty disk and keys from 0.2, it waits for `ferry-store recover`.
- `ferry-store recover` keeps every write in the member's log. It is refused while another member is silent, unless it is given `--others-are-gone`. Without `--from` it is also refused if a member that answers has a more complete disk.
- `ferry-store clear-alarm` lifts the alarm of a member that has since restarted. A member that has moved or left the list is removed from the store, and until then `ferry-store status` shows it and exits with 5.
- A request that may have been overtaken by a later one about the same host, guest or job, or by an election, gets 503. Send it again.
- Deletions, uncordons, "patched", aborts, audit entries and the events of losses outlast a crash or a change of leader. `GET /v1/events` gives 503 until they are loaded.
- So do verifications, their results, and the settlement of a conflict. An uncordon or a "patched" also outlasts a reboot of its host, whose file `closed` now names the latest order that kept it closed.
- The dashboard dates each change as `ferry` does, so a proxy must pass on `/healthz` and the headers `Ferry-Clock` and `Ferry-Sent-After`.
- A move that is dropped from the list gets its after-move command too, with `FERRY_STATE=unknown`.
- **The after-move command outlasts a change of leader and may run twice, so it must be safe to repeat.** Any controller takes over a webhook that another can't reach.
- A change that is refused with 404, 409 or 422 can't be carried out by a late copy. It gets 503 while a cell that it concerns can't be told; commands between controllers have two new fields for that.
- **`ferry` exits with 3, not 4, if a refusal follows a try that may have been carried out.** `host cordon --selector` and its like name a host whose labels are not known, and don't exit with 0.
- A controller's restart clears no concern that still stands, and a concern is announced when one subject takes another's place.
- `ferry doctor` only warns of a silent controller while another answers, so the example `check-host` fails no host for that. The example `patch-host` outlasts a broken connection; copy it again.
- A roll that comes back from a backup opens no host that it was patching or checking, until it is resumed.
- No job opens a host whose cordon or evacuation the store has lost: the host remembers it, and is cordoned again. For that, orders, reports, the file `closed` and a host's record have the new field `closed_at`, and that record `awaits_date`; an earlier build ignores them.
- `GET /v1/hosts/HOST` and `ferry host safe-to-reboot` ask the host before they call it safe, which can take 3.5 s. Questions between controllers have a new field for that. Don't reboot on a list's word.
- An agent's gauge `safe_to_reboot` stays at 0 if its host has failed in a roll, as when that is cancelled in mid-patch.
- A host is not called safe to reboot while a roll checks its health, or patches it by a command, since the roll may then open it. **A patch command must not wait for `ferry host safe-to-reboot`.**
  The agent's gauge `safe_to_reboot` is 0 then too, for which orders and reports have a new field, `roll_may_open`.
- Jobs and their keys are kept for at least 15 minutes after they end. No record outgrows the store.

**Fixes for answers and jobs**
- The API no longer calls a host safe to reboot while the patch command of a cancelled or forgotten roll still runs for it.
  Nor does the agent's gauge, and the status and the filter by state have it as `patching`.
- `ferry migration abort` no longer says that it was too late when the abort takes effect, or when the guest is lost. A move whose source is silent says so in its `reason`.
- A move that ends a second time, after a loss was retracted, is shown with that end: `ran_twice`, or the pages that are really missing.
- A loss that only a backup tells of stays presumed until the resync, even if a host has an image of the guest.
- A pager hears of a guest that is lost during a controller's restart, and of a store's outage that ended while the pager was away. An outage that spreads over more racks no longer clears its page.
- A roll's rehearsal no longer counts on the room of a host that stays cordoned, evacuated or quarantined after its patch.
- An election no longer tells a pager that a silent host's concern has cleared.
- A backup from mid-move no longer lists a host and a guest twice for good, if that host has since changed its cell. Nor does it list the host twice if the guest has been deleted too. A job says that its guest was deleted only if the deletion is on record.
- In a roll with no patch command, a patched host that crashes, and is retried while it is away, is offered for its patch again. Its boot counted as that patch.
- A job is `failed`, and its command exits 1, if it leaves a host unpatched or not known to be empty, or if a `migrate`'s guest went elsewhere.
- The hosts file says which cells exist. A silent cell is shown and is part of `all`, and a silent host is shown with its recorded guests.
- A name that guests in two cells share gets 409, and a change by name needs every cell to answer. A repeated creation must ask for the same host and workload.
- After `recover --from`, a guest that only the backup names is `presumed_lost`. A loss that the store has forgotten is still announced.
  Hosts remember how their last 256 guests ended, so a dead one is called lost. One that died with its host is only presumed lost, as it may have been deleted first.
  A loss that only the backup tells of is presumed until every host is heard, and a restored evacuation checks its finished hosts again.
- Once the store has been lost or restored, an unknown guest gets 503 and no guest can be created while any listed host has been neither heard nor found dead.
- A cordon, uncordon, failed patch, quarantine or death follows a host into another cell, and so do its guests' labels and deletions, which costs that cell an election. A slip in the hosts file erases no guest's labels.
- After an election, guests that have a budget wait while two listed hosts of one cell have yet to report.
- Budgets, policies, ceilings and windows hold at the moment of each action. A halt reaches every cell, and an urgent evacuation takes guests and room from other jobs.
- A patch command that fails while its leader changes fails its host. It leaves a file in `/dev/shm`, which its controller puts in the store under `ferry/patches/failed/`.
  While the controller that began a run is down, the roll is held. No patch starts after a cancellation, even if its controller froze; controllers need `/proc/uptime` for that.
- A patch has failed if its controller stays down for `--patch-time-limit-s`. A leader that lacks a roll's patch or health command holds it, and controllers whose commands differ are a concern.
- A part of a job that reaches its cell late starts nothing until it has heard that the others were not paused or cancelled. The patch of a host that was retried while away waits for the ceiling.
- A host fails if it dies, or goes back to its old level, before its health command has passed. An evacuated host may reboot during a roll. A retried host's failure follows it to another cell.
- A silent host that is taken out of the hosts file in mid-patch fails. The roll took another canary.
- A roll waits for a canary that soaks in another cell, and for news of other cells' rolls of its level. With a patch command and no level, it patches a host whose level has changed too.
- The soak of an empty host starts again when a guest is created on it.
- A patched host that was called safe no longer fails its roll if it is uncordoned during that reboot.
- A roll names the hosts that an urgent evacuation took from it, and fails if one had failed. The records of hosts and jobs have the new fields `had_level` and `lost_failed_host`.
- `uncordon` and `patched` get 503 until a new leader has read which patch commands run. `uncordon` gets 409 for an evacuated host that a job still holds. A host with guests is not shown as `patching` while it is checked.
- After a restore, any controller that had seen the lock of a patch command writes it again, even if its owner is frozen, or the backup has an older lock.
- Until it is resumed, a restored roll fails no patched host for a planned reboot, or for a later level. A host's report has a new field, `booted_closed`.
- A host remembers a cordon or an evacuation through a reboot even if it still had guests, in the new file `cordon` of its data folder.
- A late heartbeat of a controller's earlier run no longer lets another take its cells within its lease. A heartbeat has a new field, `follows`.
- `ferry` refuses a list of hosts that names none, such as `,`. It, the agent and the controller read `0600` as 600, and not as octal.
- `ferry inventory` leaves out dead hosts, and guests that have shut down or are being deleted.
- `ferry inventory` gives each host's `state`. `ferry plan` counts on no room in a closed or silent host, and refuses a guest that can't leave one.
- A patched host on which two guests hang together fails when they wake. Its record has a new field, `guests_hung_together`.
- A guest that a restored backup has as `creating`, and that is gone, is `lost` or `presumed_lost`. It was `failed`, though it may have run.
- A controller no longer aborts if it is out of descriptors when it first leads a cell or hears a host.
- A failed host that was uncordoned during its roll is no longer closed again for that failure by a later job.
- Hosts with the patch of a cancelled roll that named no level stay a last resort in the next job. A host's record has a new field, `uncleared_by`.
- An agent's crash no longer ends a patch whose reboot has yet to come. A patch that needs no reboot must stop the agent with SIGTERM, as `systemctl restart` does.
- Such a host also stays a last resort if it was evacuated urgently before that roll was cancelled.
- After a restore, the deletion of a guest that the backup has as presumed lost waits until every host of its cell is heard or dead.
- A controller that is added during a rotation gets no signing key if no other controller's folder has one.
- Three racing creations can no longer give one name to two guests.
- An ended job's `reason` says so if a guest that it counts as lost is found again.
- A leader holds its rolls while another controller has a patch or health command that it lacks. `max_failed_hosts` has a new number in stored jobs, since 0.2's `max_lost_guests` was read as it.
  Meanwhile it takes no change of a host's level for the patch.
- A job's `vms.moved` never falls. A moved guest that is lost, or must move again, is in both counts, and once in `total`.

**Fixes for security**
- A model guest starts under a second seccomp filter, so one that escapes its own can't signal its agent, give it orders or change its files, on Linux 6.1 too.
- Headers are limited to 8 KiB, and strangers can't use up the API's places. A host's report is bounded, and its texts are cut to 1 KiB.
- `ferry keys rotate switch` gives controllers and store members new keys, so install `key.pem` too. A revoked or retired key loses its open connections.
- Controllers whose tokens or `ca.pem` differ are a concern, and one that has missed `retire` no longer gives hosts the old authority back.
- A controller that is added while the signing key has been taken off another gets none.
- `ferry keys revoke` revokes a key whose earlier line in the list was commented out. It added nothing, and the key worked on.
- `ferry keys revoke --undo` no longer lifts another revocation whose comment names the host's key.
- `ferry keys revoke` says that a controller's or store member's key needs a rotation.
- No command puts back an `issuer-key.pem` that was deleted from a controller's folder, while `issuer-cert.pem` is there. The recipe for a stolen one now deletes it there too.
- A fault in a controller's `tls-dir` no longer keeps it from reading the list of revoked keys, nor the reverse.
- In a folder that 0.2 made, `ferry keys rotate` asks for the store's addresses. It said that every member lags.
- A guest can't block its agent's threads, and model guests run under Landlock.

**Formats and protocols that these fixes changed**
- A leader acknowledges an outcome with a receipt that also names its result, and no longer with its id alone.
- The value of a patch's lock has a second line. The records of hosts, guests and jobs have new fields for changes of cell, retries and commands; an earlier build ignores them.
- A move's id ends in a keyed hash, whose key is a new field of its guest's record. If the whole store goes back unnoticed to before a move that an earlier build ordered, that guest may be shown as `conflict`.
- An agent keeps the file `past` in its data folder. `Report.past`, two flags in `Orders` and four fields of a host's record are new; an earlier build ignores them.
- Lanes have the message `Recall` and the field `SourceGone.keeps_image`, and their hello names the source's boot. A hypervisor must set the run mark (`guest.proto`), and a guest gets descriptor 9.
- A source that keeps losing its cores no longer takes that for a slow link. A fetch has the field `capped`; an earlier build ignores it.
- `virsh resume` fails on the copy that a move has prepared, since it could make the VM lose disk writes. A snapshot of that copy aborts the move.
- A command that changes things refuses a list's filter, and an empty `--selector`. A job is refused if its selector misses a host by its agent's rack.
- A roll no longer takes a host for patched once its level file says otherwise. A host's report has the field `level_has_changed`.
- A restart of the agent after the patch command has exited no longer ends a patch, nor does a level that showed before a retry. The host waits for a reboot or `ferry host patched`.
- A lane's heartbeat has the field `overworked`; an earlier build ignores it.
- The control block, real VMs' offers and the marks on their disks have new contents. So do hosts' reports, and the questions between controllers.
- `ferry` reads `/healthz` before each change, and echoes its `Ferry-Clock` header as `Ferry-Sent-After`. A proxy must pass both on.
- The store has new fields in its records, and the keys `notes/`, `pieces/`, `away/` and `move-commands/`. 0.2 ignores them, and can't read a record over 512 KiB.
- A write that needs several transactions is first stored whole, under its cell's key `unfinished`, so that the next leader finishes it. A job could end with wrong counts if its leader died in such a write.
- Each value in the store is 20 bytes longer, for its checksum. 0.2's values are still read, but 0.2 can read none of 0.3's.
  **So going back to 0.2 needs a backup from before the upgrade,** and loses what was stored since. Without one, 0.2's controllers start and silently lack every job and other record that 0.3 has written. Upgrade all controllers together.
- `ferry init` adds the files `member-NAME.pem` to each store member's folder. Install them with its keys.
- A member's file `current/store` has a checksum and the members' names. The older form is still read.

**Rolls**
- Every patched host is on trial, and each kind of `hardware` has its own canary. A roll is held in every cell while a patched host is silent, off its
  main network, slow or has sick guests, and halts if that lasts. `--max-failed-hosts` replaces `--max-lost-guests`, `--max-failed-patches`,
  `--max-failed-moves` and `--bar-after`. By default at most 5% of a roll's hosts are down, and no more than its window needs.
- Rolls of one `--patch-level` hold each other across cells. A patched host fails if it flaps for five minutes, or goes back to its old level.
- A roll ends only when its last hosts have soaked, and says so if none carried guests. It also says when it waits for a dead controller's patch command.
- A host on which a guest was lost, or whose patch was never cleared, is the last resort of every job. A patch that hides a tenth of the memory fails its host.
- A guest no longer waits for ever beside an idle host to which it once failed to move.
- A host that was called safe to reboot stays closed through reboots. **After an evacuation, uncordon it.**
- Only a patch command that was seen to succeed counts; after a change of leader it runs again. Jobs come back paused from a restored store.
- `./dev lab up --firmware FLAW`, and the scenario key `firmware`, let you watch a roll stop itself.
- `ferry plan` shows its progress, and has a real roll's defaults: a canary, a soak, and no more hosts down than the window needs.
  Its `exact` key, and `resume_s` and `reconcile_bytes` in its answer, are gone. It gives the leader the inventory's own names and labels, so rules
  apply to a sketch too, selectors can name a cell, and hosts and guests need valid names.

**Guests are safer**
- A split guest survives the deaths of both its old process and the source's agent. Every image is now a file on a tmpfs, so `--run-dir` must be on one,
  and the package mounts `/run/ferry/small_images` too. An agent's `--huge-dir` must be its own.
- A host is never overfilled while it frees memory, a stopped guest never waits for another's reservation, and a host whose
  `/run` is full can still be evacuated.
- A cloned host is refused even while the true one is away, or if it has taken that one's IP address but not its MAC address. A host that reboots with another IP or MAC address while it has
  guests on record must be declared dead first.
- A guest that two hosts claim is shown as `conflict`, and is left alone until `ferry vm settle`. Ferry no longer guesses which host lies. Settling again corrects a mistake.
- A deleted guest stays deleted: an old image or disk no longer brings it back as lost, and a new leader frees what is kept of it.
- `ferry vm delete` asks before it destroys a guest that may still run, unless it is given `--yes`.

**Guests lose less time**
- **Hybrid is the default mode.** `--mode postcopy`, or a controller's `default-mode = "postcopy"`, chooses pure post-copy. A guest whose writes can't all
  be seen moves by pure post-copy unless its job names hybrid, and `ferry migration explain` says why.
- Pre-copy costs a guest about a third of the work that it did, and the pre-copies that leave one host take turns on a narrow link.
- A new rate controller fills paths between real machines better, and no longer starves beside other traffic's bursts. `--link-mbit` now caps what a host's moves send, and `--priority-marks` is gone.
- A stream that hangs just after a resume is usually replaced within 0.3 s, where it took 1.5 or 3 s.
- With a fallback network, a resume no longer sometimes takes 1.5 s. A host that is short of CPU is less often taken for a black hole.
- A pre-copy carries on after its source's agent restarts, with no controller. Moves crawl less often after a storm when their hosts are short of CPU.

**Real VMs**
- **A real VM is a libvirt domain.** `ferry vm create --domain` takes its XML, and `ferry vm enrol` takes over an existing one. `--machine`, `ferry vm console` and the
  agent's `--vm-user`, `--accelerator` and `--qemu` are gone. Hosts need [setting up again](../docs/guides/hypervisor.md). Under KVM, hybrid mode is off until `./dev qualify` has passed.
- `ferry vm adopt` is gone. It dropped IDE disks, CD-ROMs, the boot order and the identity of a VM, and reported success.

**Status**
- The controllers keep one list of concerns, which `ferry status`, the dashboard's headline, `concern` events, webhooks and the alerts all show. A concern has a `severity` (`notice`,
  `warning` or `critical`) in place of `urgent`, and names its subjects. `ferry_concerns` has no `cell` label, `ferry_cells_without_leader` is gone, and two alert rules replace eleven.
- Dead controllers, store members that are down, etcd's alarms, controllers whose files differ, and a job that will miss its window are concerns. `ferry-store clear-alarm` mends a full store.
- A budget or policy that selects no guest is a concern. An outage of the store is posted to the webhooks.
- A job that loses a guest, or leaves one sick, ends as `failed`. Its counts include guests that die or hang after their move.
- A job that has halted itself has the state `halted`, in the API, events and metrics too.
- A job's time left goes by its speed of late, and is absent while it makes no progress.
- The stall that Ferry reports now includes the blackout, and counts only vCPUs. Every lab run checks it.

**For operators**
- A host makes its own key with `ferry keys request`, and `ferry keys sign` or your own authority signs it. `ferry init` no longer takes hosts.
- `ferry keys revoke --undo` takes a revocation back, and `ferry keys rotate` refuses a step that could lock a member out.
- `ferry vm label` changes a guest's labels. `ferry host cordon`, `uncordon`, `retry`, `skip` and `patched` take lists and selectors, a selector can name a `cell`, and `migration abort` takes a guest's name.
- The package has an example patch command and health command, and all the guides.

**Required or removed**
- The controller requires `--hosts-file`.
- The agent's `--silence-limit-ms` and `--poll-gap-us`, and the controller's `--advertise`, are gone.
- Two names from 0.1 are gone: write `--mode hybrid` for `warm`, and in the tokens file the role `viewer` for `read-only`.
