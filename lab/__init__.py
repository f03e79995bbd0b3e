"""Real processes, real faults, and the checker that judges them. See docs/lab.md."""
