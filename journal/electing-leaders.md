# Electing a cell's leader

*2027-01-04*

**The problem.** A leader must be replaced in two or three seconds, also on a store that has just
been emptied or rolled back, and a frozen one must do no harm when it wakes.

**Options.** Only the second was built.

- *etcd's leases and watches.* The usual recipe. But the shortest lease that etcd grants is about as long
  as our whole budget, a lease starts afresh whenever etcd elects a leader of its own, which is what
  happens when a controller's machine loses power, and a watch says nothing when the store goes back.
- *Heartbeats by compare-and-swap, judged by each reader.* One transaction writes our heartbeat and
  reads all the others, and our previous one. It costs five writes a second for each controller. The
  same reading shows that the store has forgotten something, with no further mechanism.

A killed leader of one cell of 500 hosts is replaced, with every host heard from, in 2.0 to 2.3 s, of
which 1.6 s is the wait that the lease demands.

**What went wrong.**

- At first no controller ever reached a store that started after it, for a whole minute. We had capped
  gRPC's back-off, and that was not the cause: a call on a failed channel returns at once, and between
  calls almost nothing drives the redial. Each failure now gets a new channel.
- Then every controller declared itself dead after 1.6 s. The transaction returns our heartbeat twice,
  as it was and as it is, and the roster counted the first as silence.

**Terms.** We thought of starting terms at the Unix time, which would nearly always clear what hosts
have seen. But a host with a higher term must be handled anyway, so hosts say their term in their
hello, controllers pass it on in their heartbeats, and no clock is involved.
