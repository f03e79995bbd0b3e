"""One scenario on many real machines: each runs its own share, and the records are merged."""
