# What one host's key can do to the leader

*2027-01-05*

The disputes below were later replaced by [one state, `conflict`](conflict.md).

**The problem.** Four of three million seeds failed, each with a lying host. Earlier campaigns had each found one or two such seeds, and
each had been mended by itself. A host could also end its cell's term once a minute, and keep a deleted guest listed.

## Hunt first
All four needed a liar whose *first* report to a new leader already had the lie, and then a death or a declaration. Random faults seldom line
up so. The simulator now has an intruder, which lies throughout, keeps to its story, and lets a new leader hear the others first.
The same leader then failed 35 of 30,000 seeds, about 900 times as often.

Three of those were worse than anything that the three million had shown. A source was wrongly declared dead, and the liar took over its
guest. The leader then told the destination that its orphaned image was superseded. That image was the refusal that the source needed
to resume the guest, so the guest was lost. We had written that a liar could mislead only the API.

## The root
A host's first report let it *dispute* a guest, since the liar might be the other host. But a host that won a dispute became the guest's
host in full: it could invent moves, which then named other hosts, and it could take back a loss.

| option | |
| --- | --- |
| nobody wins a dispute | a liar that reported first would keep a running guest from being moved, even after it was declared dead |
| **the winner is believed about its image and our own moves, and nothing else** | a host that runs a guest and lists no move of it has no honest reason to tell of another |
| leaders sign each grant of a guest to a host, and hosts show the grant | this would settle nearly every dispute, even with an empty store. But it needs a key that all controllers share and never lose, or a certificate in every report. Not built |

Our first version (`fea1c97`) recorded the moves that it did not believe, but hid them. That took three flags, and honest hosts were
still left without a verdict when they alone remembered a move. A verdict needs only the two hosts' reports, and goes only to the
host that asked. So such moves are now not recorded at all.

The next campaign found that an election wiped the slate: the store named the winner, and the new leader believed it in full. The record
now says that the guest was won in a dispute.

**Former hosts.** The liar used to claim only guests that it had never had, though those that it has had are the ones whose ids it knows.
With that limit lifted, 17 of 20,000 seeds failed. We read seven, and each had a store restored to a time when the guest was on the liar or being moved. No rule in the
leader can tell that liar from an honest host, so the simulator leaves that one case out. Signed grants are the cure.

## Elections
A host that has obeyed a later leader must be able to end a term, or a restored store would lock it out.

| option | |
| --- | --- |
| once a minute | what we had |
| once for each host | an honest host would be locked out by a second restore |
| raise the term for that host alone, with no election | the leader would go on trusting what it knew, though another leader may have moved guests |
| **the host shows the later leader's signature** | about 900 bytes in each hello, checked only when a term is challenged |

Two hosts are believed without a signature, because the authority behind an old one may have been retired.
