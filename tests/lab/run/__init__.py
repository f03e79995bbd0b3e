"""Runs a scenario on a fleet: the simulated operator, the faults' triggers and the progress
display."""
