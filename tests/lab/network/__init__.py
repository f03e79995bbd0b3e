"""The switches and links between the machines, and what can be done to their packets."""
