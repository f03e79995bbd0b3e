# forwarding-crosses-a-filter: a host that has had a move from another can still reach it round a filter

**Open.** Found by a reading of the documents, by a model.

**How it shows.** A filter is put between two hosts after a move between them. With that move's pass, the destination still reaches the source's lane port through a third host. It reaches no other port, and the source still demands a certificate and a ticket.
By the code, an honest agent goes round a filter only for a move that began on a direct path, which is what forwarding is for.

**Cause.** A pass names two hosts and an address, but no move and no date. The forwarder keeps no list of moves.

**No fix has been tried.** A pass can't simply expire, since a split guest may need it days later, with no leader. The forwarder would have to hear from its leader which moves have ended, and a pass would have to name its move. Agents and leaders of 0.4 do neither.
Until then, `--forwarding=false` keeps a host from forwarding.

**Why forwarding stays on by default.** Without it, a split guest whose direct path is cut stands still until that heals, which is the failure that Ferry is for. What it gives away is a connection to one port, which serves nobody without a ticket.
The forwarder could instead ask the source whether it still has a move with that caller, as it already calls the source to check its certificate. That needs no leader and no date, but is a change to the protocol.

**Test.** `old_pass_leads_round_a_filter` is expected to fail.
