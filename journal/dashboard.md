# How the dashboard learns what it shows

*2027-01-04*

**Curves.** The API had only a job's present figures. Sampling them in the browser would give someone
who is woken at 3 a.m. an empty chart, and a leader's samples would go with the leader, just when they
matter. So every controller samples each second, and halves its series at 600 samples. The other two
were not built. The cost is that a restarted controller's curves begin anew. Drawing stall over time
showed at once that it was counted wrongly in two ways ([bugs found](bugs-found.md)).

**Polling.** The page asks for the same lists as the CLI. With 6,000 hollow hosts and about 2,000
migrations, a list of hosts was 1.7 MiB, of migrations 0.8 MiB, and of waiting guests 3.5 MiB, so they
can't all come each second.
- First, a tab rested four times as long as its last answer took (`9be130d`). That was wrong: an answer from a
  controller that had just been unfrozen takes seconds, and the browser's test then waited about 8 s to
  see that it was back. That step took 18.6 s.
- Now the rest follows the list's length, at 0.3 ms an item (`a3318e8`). The step took 8.8 s (one run each, on a
  busy machine).

**The map** is plain elements and not a canvas, so that links, focus and labels come free. A rack is
drawn again only when one of its hosts changes.

**Two wrong guesses,** both seen only on running fleets. One incident for each silent rack gave 25
incidents for one frozen cell, so more than three racks of a cell are now one. And with 300 migrations
paused behind a silent rack the page said, in green, that every guest was accounted for, as their
destinations still answered. Their missing pages were on hosts that nobody could hear.
