# When absence is evidence

*2027-01-04*

**The problem.** Most of what proves a guest lost is something missing: a host no longer lists an image.
But a report can be older than the fact that it is compared with, a store can be old or empty, and a
host's disk can forget an outcome. Each makes a healthy guest look gone.

**Options.** These were weighed on paper; only the last was built.
- *Trust the store's owner.* An old store names a host that has since been emptied and rebooted, which is
  exactly what a rolling job does. Every guest that had moved would be reported lost.
- *Wait some seconds.* A switch reboot lasts 150 s, and no promise may rest on a clock.
- *Order by cause.* Orders carry a sequence that reports echo, and one counter serves the whole cell, so
  "this report is later than what we learned elsewhere" is one comparison. A guest that this leader has
  never seen run is missing only when every host has been heard.

**The price.** A new leader spends one round trip before it believes a host, and a silent host delays
verdicts on guests known only from the store or a frozen image. Hosts that an emptied store has never heard of can't be counted
at all, so there a time remained, until [they became configuration](what-lost-means.md).

Storing tickets would let a new leader finish a half-ordered migration. They are not stored: a late
order could then prepare a second destination for a guest that had already started on the first.

**Tests.** `src/core/fleet/cell_test.cc` runs jobs on model hosts through cuts, deaths, new leaders, old
stores and forgotten outcomes; 1,500 seeds passed when it was written. A scripted test found one fault:
the API said `running` before that was recorded, so after a crash the next leader could call a guest
that had run "never created". The view now waits for the record.
