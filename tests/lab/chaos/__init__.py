"""Random overlapping faults, under evacuations that never end (tests/lab/chaos/README.md)."""
