# Revoking, renewing and rotating keys

**The problem.** A stolen host key could only be answered by making a new fleet, 6,000 certificates had to be renewed
by hand, and the authority could never change. Any cure must not stop a split guest from getting its pages.
[security.md](../docs/security.md) describes the result. The options below were argued, not built.

| question | chosen | the others, and why not |
| --- | --- | --- |
| Where does the list of revocations live? | a file on each controller, like the tokens | **The store,** behind an API call, would be quicker to use. But Ferry carries on from an old or empty store, which would silently un-revoke a key. **A signed CRL** expires by the wall clock, and OpenSSL would then refuse the handshake of a split guest's lane. |
| What does it name? | public keys | **Serial numbers** miss whatever a thief has renewed. **A name and a date** depend on two machines' clocks. |
| What does an agent do about it? | aborts the move, which has no effect after the commit | **Refusing the lane** would strand a split guest, and would keep a refusal from reaching a source that has committed. |
| How does a host renew? | its leader signs the key that it called with | **A signing request with a new key** must replace two files in one step, and would put the new key beyond a revocation of the old. The cost is that keys change only by hand. |
| How does the authority change? | three steps: trust, switch, retire | **Cross-signing** saves a step for hosts, but etcd trusts only the `control` authority, and would need a second chain of its own. |

**Two traps.** A controller allows eight connections for each caller, and counted them by name. Once dates and
revocations were checked after the handshake (so that a refusal can name the host), a thief could have held all eight
and locked out the rightful host's new key. They are now counted by key. And controllers get their files one at a
time, so a host may meet one that is a step behind. It therefore takes no list of authorities that lacks its newest.
