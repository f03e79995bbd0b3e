"""A second kind of run, in which operators follow the runbook while nodes fail."""
