# Local disks under real losses of power

*2027-01-10.* **The question, written before any machine was borrowed.** Every pool so far was in memory, or on FUSE. With pools on real file systems, and losses of power
that drop unsynced writes, on sources and destinations and at handovers: is any confirmed write lost? Does any guest start from a stale copy? Is any host called safe to reboot while it has a copy in doubt?
One machine can't lose its power and watch. Six machines are the least that keep the operator and a majority of the store alive while any of four racks loses power.
