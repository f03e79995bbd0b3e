# A roll that stops itself

**The problem.** In an operator's trial, five of a roll's first six guests were killed on patched hosts, and the roll kept sending more under a green
"Will it finish? Yes". A host that never came back stalled a job with "Nothing needs attention". [rolls.md](../docs/rolls.md) says what was built.
The options below were argued, not built.

- **Halt or fail?** A failed patch used to end the job. It now pauses, since a new job would forget which host failed and start its canary again.
- **What does a canary carry?** An empty canary proves only that a host boots, and the planner likes empty hosts best. So the roll empties a second host onto it, and keeps
  that one up. The loss is then bounded by one host's guests.
- **Where do the clocks live?** A soak's start could be stored, but leaders' clocks may differ by minutes, and a new leader did not watch the canary meanwhile. Soaks and deadlines start
  again with each leader, which errs toward waiting.
- **How do other cells hear?** If each part asked all the others, 48 cells would ask 2,256 questions twice a second. A halted part tells the others instead, again and again. A repeat
  could then undo an operator's resumption, so each halt has an id and is heeded once.
- **Which failed moves count?** A switch's reboot aborts every move that is being prepared behind it, which says nothing of the patch. Only failures between two hosts that are in touch count, and
  a completion cancels one, so a long roll does not add up to a halt. One bad source or guest would get every destination barred, so a host is blamed only for failures with different causes.
- **Where do rules live?** In the store they would be lost with it, and a new leader would move a guest that must never move. They are a file, like [the hosts](what-lost-means.md), and labels travel with the guest.
- **Where do defaults live?** In the controller, which writes them into the request for all to see. To the core an absent limit is none, so that the forecast and the scenarios run as before.

**What the tests found.** A host that had failed was cordoned, and an empty cordoned host says that it is safe to reboot. The lab's operator, which patches on that word,
gave it the bad firmware again. Such a host no longer says so. And an abort with no reason was at first counted as a completion. In one seed of 40,000, a store that went back left a host down that was not the canary, and
the canary waited for ever for its place; such a host now counts as a canary too. And with more canaries than hosts that may be down, the second waited for ever for guests (2 seeds of 10,000).
