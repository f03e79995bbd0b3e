# libvirt-power-off-unseen: a VM that had powered off while libvirtd was down was shown as running

**Fixed.**

**Found by.** A tester, in passing. A developer then showed it on demand.

**How it showed.** A host's libvirtd was killed, and a guest there powered itself off. Its agent reported it as running, with no trouble, for as long as libvirtd stayed down (P29).

**Cause.** libvirt starts QEMU so that it stays when its guest powers off, and then ends or resets it. `ferry-qemu` noted QEMU's event, but said nothing until QEMU had ended.

**Fix.** A VM that has been off for 5 s is shown as `stopped`, with that reason. It can't be called `shut_down` yet, since only libvirt knows whether it is to start again.

**Test.** `vm_that_is_off_is_shown_as_running` failed its one run without the fix. It and its form `restart`, in which libvirt starts the VM again, each passed 5 runs of 5 with it.

**Cost.** A guest's status has a new field, `powered_off`. A roll counts such a guest as sick until libvirtd is back.

**Review.** A tester ran two variations with `<on_poweroff>restart`, once each. The VM was still shown as stopped after its agent was killed and restarted. It was well once libvirtd was back, and then moved. A move that was ordered while it was off and libvirtd down was aborted, and the VM later ran on the source alone. A power-off in mid-move was not tried.
