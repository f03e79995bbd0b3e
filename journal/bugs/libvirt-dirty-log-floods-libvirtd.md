# libvirt-dirty-log-floods-libvirtd: the first move of an idle VM could stall its host's libvirtd

**Fixed.**

**Found by.** An independent run of the shapes of VM. It is probably what [their first run](../readiness.md#shapes) could not explain.

**How it showed.** Under QEMU 10, about one in twelve first moves of an idle VM was aborted with "the guest does not answer its agent". Where a job went on, its next four attempts failed too.
libvirtd then answered no client, for over 20 s where that was timed.

**Cause.** While its log hurries, QEMU sends an event for each pass, and an idle VM's passes are empty. `ferry-qemu` had asked libvirtd for every event.
libvirtd's main thread was seen to do nothing but allocate memory, and sent `ferry-qemu` nothing. It seems to walk a client's whole queue for each message, so a backlog grows ever faster.

The same flood can fill the monitor's socket, so that QEMU writes half a message. The handover wrote its own event into that socket just then, and libvirt ends a VM whose monitor it can't read. That was argued, and not seen.

**Fix.** `ferry-qemu` asks for every event but that one. The log begins to hurry only after the handover has written its event.
Turning QEMU's events off was not taken: libvirt's own migration waits for them, and a frozen `ferry-qemu` would leave them off.

**Test.** `test_a_log_that_hurries_floods_neither_libvirtd_nor_the_socket_that_ferry_writes_to`, which fails without the fix. A loop of such first moves stalled 4 times in 48 before it, and never in 72 after it.

**Cost.** QEMU has less time to wake before the stop. The VM runs meanwhile.
