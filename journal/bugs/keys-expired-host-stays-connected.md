# keys-expired-host-stays-connected: a host stayed in service after its certificate had expired

**Open.** A host whose certificate expires keeps the link that it has open to its leader. It is shown as in service and can be given new guests, though no guest can move to or from it.

**Found by.** A tester of the operator's tools.

**How it showed.** The controller had no signing key. 10 s after a host's certificate had expired, the host was given a guest, and its evacuation then made no progress. [security.md](../../docs/security.md) says that such a host reaches no controller.

**Cause.** A controller looks at the dates only when a link opens.

**What to try next.** No fix has been tried, as it was found too late to test one. `HostKeys::check_session` could drop the link once the certificate that the host now holds has expired. The one that opened the link won't do, since it may have been renewed.

**Test.** `expired_host_stays_in_service` is expected to fail.
