"""Real processes, real faults, and the checker that judges them. See tests/lab/README.md."""
