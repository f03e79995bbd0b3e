# libvirt-drops-a-domain: libvirt drops a running domain from its list when it refuses to define it

**Open.** It costs only time.

**How it shows.** A source's libvirtd restarts in a handover, somebody gives `virsh define` there, and the move is then aborted. The VM runs on, but `virsh list` lacks it, and it can't move.
A VM that has leases, or was enrolled as it ran, stays stopped, since only libvirt can run it. `ferry vm show` says to restart libvirtd, which mends both.

**Cause.** libvirt takes a domain that it has never had a definition of for a new one, and removes it when [the pin](../libvirt-view.md) keeps it from saving the definition.

**Options, from the source of libvirt 9.0 and 11.3.** `qemuDomainDefineXMLFlags` spares only a domain that is persistent, or that has an older definition. Only the first was [tried](../experiments/defined_and_pinned.py).

| option | why not |
| --- | --- |
| let a new libvirtd find the definition, by a link into `/run` that a power cut breaks | The define was refused, and the domain stayed. But if the move completed, the domain outlasted its QEMU with no job of ours, and an `autostart` that had waited was confirmed, and lost. That takes one fault fewer than this bug |
| lift the pin when libvirtd ends | The `define` would be confirmed, and would not follow the VM |
| define the domain for a new libvirtd, and set its file aside again | Another `define` could come first, or get in while the pin is lifted. A power cut meanwhile would leave a VM that may have left defined here |
| have libvirtd reload | It reads only definitions then, and would list the running VM as shut off |

**Checked.** The census lacks that domain, but the agent still reports the VM as its guest. So its host was not safe to reboot, and the evacuation failed with the advice to restart libvirtd. Only Ferry's own domains are ever pinned.

**Test.** `refused_define_drops_the_domain` is expected to fail. `test_a_vm_that_libvirt_has_dropped_runs_on_and_says_what_to_do` checks the way out.
