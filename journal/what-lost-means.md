# What `lost` means

*2027-01-04* The roster was built; the other options that lost were only argued.

**The problem.** Three wrong answers were known. A live guest on a silent host was called lost if the
store and every host that answered had forgotten that host (1 seed in a million). After a rollback, an
aborted move could be shown as completed, which the checker excused. And `lost` was said to be final,
though a guest whose host was wrongly declared dead ran again, while its migration stayed `lost`.

First the simulator was made to aim at them (`7d6057e`): a fault that silences one host, reboots the
rest and rolls the store back; rollbacks to just after a move was planned or a host was declared dead;
cuts long enough to tempt a careless operator. With the excuses gone too, 270 of 40,000 seeds failed:

| what | seeds |
| --- | --- |
| a guest runs, and a move of it is shown as `lost` | 224 |
| a move is called `completed`, and is not | 40 |
| a live guest is called `lost` | 5 |
| a live guest is called `failed` | 1 |

## Who are all the hosts?
A leader that knows a guest only from the store or a frozen image finds it on no host. Either it died, or it moved to a host
that is silent and forgotten. The two look exactly alike, so the cure can't be a longer wait.

- *Better memories* was the first answer, and was built: the store recorded that it forgot, the leader
  waited 60 s, and every host kept a roster of its cell (all in `354e4ac`). Each patch made the failure
  rarer, from 1 seed in 200,000 to 1 in a million, but all memory can go at once.
- *A witness:* a new host takes no guest until every other has heard of it, and a resync needs one host
  that has not rebooted since. Argued only. One silent host would keep new ones idle, a rolling job
  reboots every witness, and it needs two rounds of rosters.
- *Never conclude from absence.* Sound, but no leader can tell a whole store from an old one, so every
  death during a change of leader would wait for a person.
- *Configuration,* like the certificates: a file that names the hosts, and no guest for any other.

We took the last, and the third for fleets with no such file. The roster, its messages, the 60 s and
the store's record of having forgotten are deleted. A true loss after amnesia is now reported as soon as
the hosts have answered. The price is a line in a file for each host.

## Which move was it?
An attempt and its retry have the same guest, generation and hosts, and the leader went by those. We could
have dropped every stored move that nobody speaks of, but that would also drop good ones whose outcomes
went with an emptied disk. The control block already holds the id of the move that made the image, so
hosts now report it.

## Final, or true?
To keep `lost` final, Ferry would have to kill a healthy guest when its host came back, or go on calling
it lost as it ran. The design also says that such a host destroys nothing. So the word gives way: a loss is final
unless a person or a probe was wrong, and then it is retracted openly and in full. A new state for such losses would
only have repeated `presumed_lost`, which is what the operator was asked to settle.

## What else it found
- **A stored declaration of death was taken to be about every later boot.** After a rollback, a leader would tell a
  destination that its live source was dead, and the guest would be destroyed. This was found by reading.
- The `failed` seed was no rollback: a guest meant for one boot of a host was created on the next.
- A quarantined host did obey an order to delete.
- The longer cuts showed a resume that needed the full map for no good reason.
- Two mistakes of this change, both found by the simulator: a lost guest that was being deleted passed through
  `presumed_lost`; and moves hung, unseen, on a host that only the store called dead. Such a host is now shown as
  unreachable again. The narrower excuse was at first too narrow (4 seeds in 600,000): a destination's guest may
  be dead while its refusal, which gives the guest back, lives on the host that was wrongly declared dead.

Campaigns on the result, some 6 million seeds with the agent's own decisions and full disks, found four more, each about
once in a million. Two were wrong answers with no resync in them: an old tombstone that a full disk had kept, which
was positive evidence and false; and a parked move that was called aborted, forgotten by the store, and let go
by the next leader. We could have waited for the source before saying `aborted`, but a silent source would then hold
its slot. So a new leader aborts what was still parked, at the cost of preparing it again. The final million found a fifth: one of
those fixes had changed a record and not saved it.

## The checker's other excuses
| it excused | now |
| --- | --- |
| any loss of any guest, and any lack of progress, once one live host was declared dead | only the loss of a guest that had an image, or a refusal, on that host |
| any loss of a guest whose deletion had been asked for, even if refused | only its destruction, once a leader accepted |
| a dead guest that is not listed, or is `failed` | only if the store has no record that it ran |
| any kept image | none of a guest that lives |
| a commit to a destination that died a moment before | still: no protocol can know |
