# Stop judging between liars

*2027-01-05*

**The problem.** The leader tried to decide which of two hosts lies about a guest. It had a contender, displaced hosts, overruled hosts,
corroboration, and moves that were recorded but hidden. Each was added for [a seed](lying-hosts.md), and the last campaign still ended with a running
guest shown as lost (681092320): its true host had won a dispute, and was therefore distrusted. No promise asks for such a judgement, and none can be right,
since a liar with a guest's id looks exactly like a move that the store has forgotten.

| option | |
| --- | --- |
| disputes (`1594943`) | about one wrong status in a million seeds, with the liar kept from three kinds of lie |
| signed grants | argued only. It needs a key that all controllers share and never lose |
| a conflict that ends when one claim is withdrawn | argued only. The liar wins whenever the true guest dies or its host is called dead, and must then be distrusted: that is the contender again |
| **a conflict that only an operator ends** | nobody wins anything by waiting, so nothing has to be remembered about a winner |

## What a contradiction is
A guest leaves a host only by a move that this host lists, and a destination is called only after that. So "it runs here, and is not leaving" can't be merely
late, and two such claims can't both be true. That is the only thing that raises a conflict; every other false claim is refused or ignored. Spin
finds no conflict between honest hosts, and finds one at once if the destination is called early.

Settling stops nothing and is not stored. A stored "disbelieve this host" would, after a restore, refuse a guest that had since honestly moved there. The
price is that a liar whose key is not revoked raises its conflict again with each leader. A wrong settlement is corrected by settling again, for any host that says that it runs the guest.

## The table
It had 30 rows on 33 facts, and now has 10 rows on 6. Some of that is only honesty about what a table is for: a guest's earlier life is now a column, "safe to reboot" is one line
of code, and a move's end is a chain of five cases. The rest went with rules. A stored deletion now goes on unless the guest runs, so it needs no way back to `lost`.
A move whose guest has gone further is dropped, where three rows had guessed its end from who still listed it.

## Deletions
The store keeps the ids of a cell's last 5,000 deleted guests. A record may be old, so it frees only kept and orphaned images, which can't run. A deleted guest that
turns out to run is listed again, since an operator may have deleted it as lost while its host was wrongly declared dead.
If it was known only by one host's word, any host may bring it back so: what was deleted may have been a liar's claim, made before the true host spoke.
Listing every running image, whoever tells of it, would be simpler, but would let any liar undo any deletion.

## What it cost, and wrong guesses
- We hoped to remove 700 lines, and removed 200 (900 out, 700 in). Most of the observer was never about liars: it follows honest hosts through an old
  store, and it had to stay. The conflict, its command and the deletions are new.
- We first let an outcome put no guest on record. A test showed that an emptied store then never reports a guest whose last trace is an outcome, so that case is back.
- We first took a settled guest as seen. If the conflict came from an old store, the guest may have moved since, and one seed in 100,000 called it lost.
- The simulator's liar used to be given an id only once the leader had seen that guest run, because the leader had no defence before that. Now three intruders
  in ten have every id from the start, and the checker holds them to [the threat model](../docs/security.md#a-host-that-lies).
- We meant to leave one hole, as too rare: if a live source is declared dead, a liar that speaks first can have its destination's refusal discarded, and the guest is lost.
  The disputes had it too. The insiders found it twice in 40,000 seeds. Now a move is called aborted only on the word of its own ends, and an orphan is superseded only after that,
  or on its source's own report or loss of power. The price: if a restore loses that record and the source is only declared dead, honest hosts look the same, and an
  operator must confirm where the guest runs before the orphan is freed (one seed in 500,000). A second hash lock, which the destination opens by refusing and the guest carries
  on, would settle that by proof. It is not built.
