# A whole guest's move is steered by loss

*2027-01-10*

**The question for real machines,** written before the runs. Does a pre-copy on four lanes of TCP reach 0.8 of plain TCP's rate where cores are stolen, and does it still if the four share one window, as they must beside tenants?
One machine can't say: its lab has no path that limits each flow by itself, and its stolen cores don't lengthen the round trip.
