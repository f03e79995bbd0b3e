"""Mutation tests: deliberate bugs that the simulator and the lab must catch."""
