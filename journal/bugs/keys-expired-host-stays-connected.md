# keys-expired-host-stays-connected: a host stayed in service after its certificate had expired

**Fixed.**

**Found by.** A tester of the operator's tools.

**How it showed.** The controller had no signing key. 10 s after a host's certificate had expired, the host was given a guest, and its evacuation then made no progress. [security.md](../../docs/security.md) says that such a host reaches no controller.

**Cause.** A controller looks at the dates only when a link opens.

**Fix.** The controller closes the link once the certificate that the host now holds has expired. A controller that can sign waits two minutes more, since that link is the last way to renew it. The host's own word is taken for that date, so only [revocation](../../docs/security.md) stops a host that lies.

**Test.** `expired_host_stays_in_service` failed 2 runs of 2 before the fix, and passed 5 of 5 with it. It has no signing key, so the two minutes are not tested.

**Cost.** A controller with no signing key, whose clock jumps past its hosts' dates, now drops them at once. Before, it refused them only when they next called.

**Review.** A tester attacked it on real processes, with one run of each scene. A host that was reloaded with a new certificate in time was not dropped. One whose certificate the controller could renew was still in service 135 s after the old date. When both ends of a split guest expired, the move ended without a leader, and the guest's memory was verified after a reload. The two minutes were only read.
