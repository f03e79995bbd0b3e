# The promises that 0.4 weakened, and its contradictions

*2027-01-09* A model that had not read the code listed what 0.4 promised at `202b616e`. It found 19 promises that were weaker than in 0.3, and 26 contradictions.
We held each against today's documents, the bugs' files and, where those left a doubt, the code. No scene was run again for this table.
*Open* means that the stricter promise stands and the code breaks it. [The index of bugs](bugs/README.md) has any later news.

Of P1 to P178, eight rows have new words. P62, P66, P69, P140, P146 and P159 are stricter. Two gave way to a stricter row that they contradicted: P166 to P70, and P178 to P92.
That list's Q1 to Q103 were not in the project, and are now [details.md](../tests/promises/details.md). Q48 also names QEMU 10.0 (P200), and Q89 allows no second canary. Q59 and Q77 lost a remark about a bug that is fixed.

| | what was found | verdict |
| --- | --- | --- |
| | **Weakened** | |
| 1 | P68 excuses a rack's silence | Stands, since a roll must not halt for a switch. |
| 2 | P69 did not count a guest that the roll never touched | [Fixed](bugs/jobs-roll-does-not-count-a-death.md). |
| 3 | P84: firmware that silences its rack reached two racks | [Fixed](bugs/rolls-firmware-that-silences-a-rack-reaches-two.md) for a canary. Firmware that does so only after its canary has passed [reaches no further rack](bugs/rolls-late-firmware-silences-more-racks.md) once two are silent. Those that had it by then can be more than the two that Q89 promised, and no roll can prevent that. So Q89 now promises only the former, which is weaker. |
| 4 | P85 excuses a veto, and a rack that stays silent | Stands. A veto comes before the patch. A silent canary proves nothing, and a roll does not end without its silent hosts. |
| 5 | P128: one member's word was taken | [Fixed](bugs/store-one-members-word.md). |
| 6 | P60, P88: a roll completed with a dead guest | Fixed, as 2. |
| 7 | A silent rack that is all patched halts a roll after an hour, and not five minutes | Not restored. The roll is held throughout, so the patch reaches no more hosts or guests, and a halt for a switch would need an operator. Q88 promises the hour. |
| 8 | A very slow source hid slow firmware | [Fixed](bugs/jobs-slow-source-hides-firmware.md) and [across elections](bugs/rolls-hidden-speed-passes-slow-firmware.md). [Open](bugs/rolls-untimed-canary-passes.md) if no host has room for a test. The roll then does not widen. |
| 9 | The store trusts its machines' memory | One member's memory decides no answer, as 5. The same damage in two members' memory still does. |
| 10 | P92: an enrolled VM died with its old QEMU | [Fixed](bugs/libvirt-enrolled-vm-dies-with-its-old-qemu.md), [twice](bugs/libvirt-ram-keeper-ends-too-soon.md). |
| 11 | P3: an equal digest counts as an equal page | P3 stands. The digest has 128 bits and a key that no guest knows. [The promise's page](../docs/internals/promises.md) says so. |
| 12 | P78: a revoked move finishes only over a direct path | P78 stands: the move waits, as every move did in 0.3, and is not dropped. Sentence mended. |
| 13 | P94: a clone with its board's UUID | P94 is stricter than in 0.3. Such a clone has all by which Ferry knows a machine, and stays a limit. |
| 14 | P134: a confirmed `autostart --disable` was lost | [Fixed on a source](bugs/libvirt-autostart-gaps.md). Open for one call as a VM arrives, and a known issue again. |
| 15 | P6, P30: a restore doubted a loss | [Fixed](bugs/status-restore-doubts-a-loss.md) where a host or the backup has the loss, also [for a guest that was moving](bugs/status-restore-erases-a-leaving-guests-loss.md). |
| 16 | P5: 13 s after a black hole on a thin link | P5 stands. [Fixed](bugs/transport-black-hole-on-a-thin-link.md). |
| 17 | P43: a domain can start after "safe" | Not weaker: 0.3 saw no such domain at all. The answer is withdrawn (Q45). Ferry can't stop root from starting a VM. |
| 18 | Hybrid mode needs Linux 6.12, and not 6.7 | Not restored, since it guards P3. Such a VM still moves, by post-copy (Q58). |
| 19 | A controller's reboot lost a failed patch | [Fixed](bugs/controller-reboot-forgets-a-failed-patch.md). The sentence on what its disk keeps is mended. |
| | **Contradictions** | |
| 1 | A resume can take over 10 s | [Fixed](bugs/B07-hung-process-blocks-a-restarted-agent.md) under Yama, and partly for [thin links](bugs/B46-thin-link.md) and [starved agents](bugs/B49-starved-agents.md). |
| 2 | `ran_twice`, against promise 1 | Ferry never resumes that copy, and `virsh resume` is refused. Root can force it. The promise's page now says so. |
| 3 | With no power probe a loss is only presumed | A dead host and a silent one look alike, and P30 forbids a guess. A limit. |
| 4 | A TPM's state could be lost | [Fixed](bugs/libvirt-tpm-is-not-flushed.md). |
| 5 | `autostart --disable`, against P170 | Open, as 14 above. |
| 6 | P128 against P140 | Fixed, as 5 above. |
| 7 | P60 and P88 against P69 | Fixed, as 2 above. |
| 8 | P92 against P178 | Fixed, as 10 above. |
| 9 | `destroy` after the commit lost an enrolled VM | Fixed, as 10 above. |
| 10 | P177 against an ignored `virsh reboot` | [Fixed](bugs/libvirt-second-reboot.md). |
| 11 | A revoked move "through cuts" | Sentence mended, as 12 above. |
| 12 | Who may create a real VM, or settle | The code demands an admin. Sentence mended in openapi.yaml. |
| 13 | A viewer's dry run of an enrolment | The code demands an admin, as Q94 does. Both sentences now say "a job's dry run". |
| 14 | P139 holds only for a checked member | P139 holds for every disk that 0.4 or later wrote. An unchecked member may have damage that 0.3 took in, and P128 then guards the answers. |
| 15 | P139 in a container with no seccomp filter | [Fixed](bugs/store-no-keeper.md): the member refuses to start. |
| 16 | P119 after a controller's reboot | Fixed, as 19 above. |
| 17 | P84: a hold for another roll's host never becomes a halt | [Fixed](bugs/rolls-hold-for-a-pilot-never-ends.md). |
| 18 | A flapping switch halts a roll if its rack is all patched | [Fixed](bugs/rolls-faulty-switch-halts-a-roll-later.md) if that switch failed once while the rack had an unpatched host. If not, it looks just like bad firmware, and Q88 promises the halt. After such a failure, firmware that makes only that rack flap holds the roll until the patch deadline, and then halts it. |
| 19 | P70 against a canary for each kind, and an empty soak | An empty canary no longer lets a roll widen, unless no guest may ever go to that kind. The kinds are [tried one after another](bugs/rolls-each-kind-has-a-canary-at-once.md). |
| 20 | P143: a sparse guest's later pages | [Fixed](bugs/memory-moved-guest-grows-and-kills-a-resident.md) against other guests. [Fixed](bugs/memory-other-program-takes-a-sparse-guests-room.md) against other programs, but [open](bugs/memory-other-program-takes-an-overcommitted-guests-room.md) with `overcommit`. |
| 21 | Shared pins arrived on a dedicated CPU | [Fixed](bugs/libvirt-shared-pins.md). So is [the case of a domain outside Ferry](bugs/libvirt-arrival-takes-an-unknown-domains-cpu.md). |
| 22 | "You can go back" | The package refuses where 0.3 would harm a guest. Sentence mended. |
| 23 | "A stop of 100 ms" | The README no longer says so. |
| 24 | A job that demands hybrid mode "waits" for an enrolled VM | The planner takes that VM as one that can't move. Sentence mended. |
| 25 | When a rehearsal refuses a job | Only if the guest's policy says to fail. Sentence mended. |
| 26 | "Nothing runs as root" | No service does, but access to libvirt is as good as root. Sentence mended. |
