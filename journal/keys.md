# Revoking, renewing and rotating keys

*2027-01-04*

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

## What an operator would not sign off
*2027-01-05.* An operator's trial of 0.2 found three faults in the above. `ferry init` made 6,006 private keys on one machine. A host that was revoked by mistake needed a new key.
And `keys rotate` took all three steps in one second, after which reloading the controllers cut them off from the store. Only the chosen options were built.

| question | chosen | the others, and why not |
| --- | --- | --- |
| How does a host get its first certificate? | a PKCS #10 request, in a file named after the host, which any authority can sign | **A join token,** as in Kubernetes, needs no file to be carried. But it needs a port that takes strangers, and a secret that can enrol any name. **Keeping `init --host` too** would have left the easy way the unsafe one. |
| How is a revocation undone? | an agent replaces its list with its leader's | Agents kept every key that any leader had revoked, so that a controller with an older list could not undo it. But such a leader admits that host anyway, so the memory protected little. **A second list, of keys that are pardoned,** could never be emptied. |
| How does a step know that the last was installed? | it asks each controller what it and its hosts hold, and calls each store member with the credentials of after the step | **No concern in `ferry status`** was the old rule. But a concern appears a second after a reload, and never for a controller that leads no cell. Only positive evidence will do. **Calling each host** would need the lanes' port open to the operator's machine. |

A changed label of a guest is kept in the store, and travels in the guest's next move. Sending it to the host at once would need a version for each guest's labels, so that
an old store and an old disk could be told apart, and would save only one command after the whole store has been lost. That too was only argued.

**Tried under systemd,** in three containers that followed the deployment guide: each host made its key, and a roll ran the example patch and health commands over SSH, through a real
upgrade and a reboot of each. A second run of the patch command on a patched host rebooted nothing. A container has no kernel of its own, so `uname` was made to report the new one.
