"""Random overlapping faults, under evacuations that never end (docs/chaos.md)."""
