# libvirt-destroy-in-the-stop: a source that was destroyed between its stop and the commit ran on elsewhere, or was called lost and defined on no host

**Fixed.**

**How it showed.** A whole handover was held at `residue`, and `virsh destroy` was given on the source. No other host had run the VM. The same command at `prepare` aborts the move, shows the VM as `shut_down`, and leaves its definition and autostart in place. Here neither libvirt listed the domain afterwards (P96), and the API showed this:

| | |
| --- | --- |
| the VM | `lost`, with "r0h0 says: the source's guest died" |
| its move | `lost`, with the cause `died_before_commit` |
| its job | `failed`, with "1 guest lost" |
| concerns | `guest_lost` and `job_failed`, both critical |

The definition was left only in the source agent's `definitions/` folder, and autostart was recorded nowhere.

**When.** A stopped QEMU is frozen, so libvirt's SIGTERM waits, and its SIGKILL follows 10 s later. What ends the stop first decides the result. Each row is one run, with the command given at `residue`.

| what comes first | `virsh destroy` | result |
| --- | --- | --- |
| the SIGKILL | succeeds after 10.2 s | this bug |
| the stop is given up, for a cut | succeeds after 2.6 s | right: the move aborts, and the source keeps the definition and autostart |
| the commit | succeeds after 1.2 s | the move completes, and **the VM runs on at its destination**, with its definition and autostart |

A residue gets at most 5 s, so the first row needs something else to draw the stop out, such as a source's agent that hangs. The last row is the likely one. It can follow even the SIGKILL, if the agent commits before it sees its guest's end: that happened in 2 of 6 runs that released the hold as soon as `virsh` returned. By the code, none of this is peculiar to a whole handover, which only makes the stop longer.

**Cause.** `ferry-qemu` heard Stop and Run, but knew nothing of the commit. So it took every copy that ended while it was held for one that might run elsewhere. The agent knew that it had not committed, but could not see the signal that waited.

**Fix.** The commit decides. Between its Stop and the commit, `ferry-qemu` looks every 5 ms for a SIGTERM that waits. If there is one, or QEMU has died, it sets the image's end mark and then reads the control block ([the rule](../../docs/internals/protocol.md#the-handover)). If that shows no commit, it thaws QEMU so that it can end, and puts the definition back. After the commit it outlives a QEMU that libvirt has killed, and does the same if the destination gives the VM back.

A `ferry-qemu` that is frozen sets no mark, and nor does one of 0.3. So the agent also looks at QEMU just before it commits. It asks for the Stop again, three times at most, and then aborts.

| option | why not |
| --- | --- |
| put the definition back whenever a held copy ends | after a commit the VM would be defined on two hosts |
| tell the agent, which aborts and then orders the definition back | it needs an agent that is up, awake and of 0.4 |
| ask the guest just before the commit | a round trip more in each blackout, and the agent may freeze after the answer |
| use the run mark as it is | a mark that lost the race would stop the pages of a VM that has started, and say that it ran |

**A wrong guess.** At first libvirt was asked why QEMU had ended only if that had sent SHUTDOWN or was frozen. In 1 run of 8 the Run of a VM that was given back came just before its killed QEMU's monitor closed, and the VM was called lost. Now libvirt is asked about every end.

**Plain libvirt.** With libvirt 9.0, a relay held `virsh migrate --live --persistent --undefinesource` before its Finish call, and in another run before its Confirm. Both times `virsh destroy` on the source succeeded, the VM ran on at its destination, and it was left defined on both hosts. After its commit Ferry does the same, but leaves one definition.

**Under an agent of 0.3.** That does not look at the mark between its commit and its `Start`. If it was held up between its look and its record, it started a VM whose definition had been put back, which left that on both hosts.
No guest can prevent that start: such an agent reads nothing more that the guest can write, and looks just like one that has yet to look. So an agent now says in its Stop that it heeds the mark. Without that word the Stop counts as the commit, until the move is aborted:
the VM runs on at its destination, as under `virsh migrate`, and is defined only there. To set the mark all the same would have that agent refuse the pages of a VM that had started.

**Tests.** `destroy_in_the_stop_loses_the_definition`, in both forms; `tests/integration/test_libvirt_destroy.py`; and the transcripts that set the end mark.
