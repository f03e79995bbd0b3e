"""Planted bugs, which show that the simulator and the lab catch what they should."""
