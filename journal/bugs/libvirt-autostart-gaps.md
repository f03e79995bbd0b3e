# libvirt-autostart-gaps: `virsh autostart --disable` is confirmed beside Ferry's undefine or define, and is lost

**Fixed on a source. One moment is left as a VM arrives, with a proof.** What we say of libvirt's insides was checked in the source of version 9.0.

**Cause.** The flag is not in the XML. An undefine erases it, and only a defined domain can be given it. Both need libvirt's lock, so we can't hold that across our reading and the undefine, or across the define and our setting.

**Fix, for the undefine: there is none any more.** A source keeps its domain defined, takes the lock, and only then reads the flag. Once its QEMU has ended, the keeper calls `virDomainMigrateConfirm3Params` with
`VIR_MIGRATE_UNDEFINE_SOURCE`. That ends the lock's job and removes the domain in one step, so a command that has waited fails. A VM that comes back needs no define.
- libvirt undefines only a domain that has ended, so a power cut would leave it the definition of a VM that has left. Under the lock we therefore rename `NAME.xml` to `NAME.xml.leaving`, and sync the folder. libvirtd reads that file only when it starts.
- A libvirtd that starts meanwhile has the domain as transient. If the VM comes back, it is then defined as one that arrives.
- If `ferry-qemu` and its keeper are both killed, libvirt lists the domain as off. At first it stayed so, with its pin. `ferry-qemu list-domains` now clears it away within a second. The lock has gone with those two, so a change can be confirmed in that second.
- An agent that can't write in `/etc/libvirt/qemu` undefines the domain before the lock, as before. Between its reading of the flag and that undefine, it sees a `virsh autostart` by inotify, if it may read that folder and libvirt has made `autostart/` there. A `--disable` is lost.

**What failed.**

| option | outcome |
| --- | --- |
| [a folder in the link's place](../experiments/folder-in-place-of-autostart-link.patch), to make libvirt refuse both commands | libvirt 9.0 does fail to change the flag, but `virsh` still succeeds |
| ask libvirt as soon as the link goes | Not built. It takes one call, and so does the usual gap |
| [follow the link with inotify](../experiments/autostart-watch.patch), and tell a `--disable` from the undefine by a marker that the undefine removes first | It was in use, and needed the right to write among the managed saves. But `qemuDomainSetAutostart` checks that the domain is persistent only before it waits for its job. If our undefine won that job, the `--disable` found the link gone, and succeeded. The scene `race` lost it in 2 runs of 8 |
| make that late `unlink` fail | No use. The call returns 0 after any error within its job |
| put the link back after the undefine | No use. The waiter runs as soon as that job ends |
| count the jobs by libvirt's writes of its status file | Not built. They don't say which command it was |

**After the define: no order of libvirt's calls avoids it.** As a VM arrives, we define it, and turn the flag on in the next call.
1. Only `virDomainSetAutostart` turns the flag on, and it refuses a transient domain. No XML, flag or migration cookie carries it.
2. Only `virDomainDefineXML` and the `Finish` of a migration make a domain persistent, and both leave the flag off. A link that we make beforehand is not read, and `qemuDomainNamePathsCleanup` removes it.
3. So between two calls the domain is persistent, with the flag off. `qemuDomainSetAutostart` then confirms a `--disable` before it asks for a job, so no lock of ours holds that back.
4. It writes no file and sends no event. A run with that command and one without look the same to us, and they need opposite flags.

Defining the domain earlier only moves that moment. Under another name, the flag [did outlast a rename](../experiments/defined_and_pinned.py), and the domain can be reached only by its UUID. But only a domain that is off can be renamed, so the copy would be defined from its start. And [in an experiment](../experiments/guards_for_a_waiting_copy.py), libvirt confirmed every change that had waited for such a copy with leases when its move was aborted.
Outside the API, libvirtd reads a definition and its link in one step when it starts or gets SIGHUP. The agent may send that signal, and in the same experiment it did turn the flag on. But it also started a storage pool that was off and had autostart, which no arrival may do.
By reading, a transient domain does get the flag if our call waits for a job while an undefine gets in first. But the domain must be persistent before that, with the flag off, and [a waiting copy can't be undefined](libvirt-define-on-a-waiting-copy.md).
The same holds for a VM that comes back to a libvirtd that has forgotten its definition.

*How narrow it is.* A define passes a job, but our next call waits for it. So the moment lasted as long as any dump or migration, and the scene `job` lost the command every time.
We now define such a domain only when libvirt has no job for it. Until then libvirt refuses the command. One call is left, unless a job begins or libvirtd fails just then.

**The control.** In [a plain `virsh migrate`](../experiments/plain_virsh_migrate.py), a `--disable` on the source waited, and failed once the domain had left. It has no moment after the define either, but only because it drops autostart: a VM that had it arrived without it.

**Test.** `command_falls_into_a_gap_of_libvirt disable`, `autostart_across_a_move`, whose `arrival` is expected to fail. Which waiter wins in `race` is chance, so `waits` and `back` set the order that used to lose.
