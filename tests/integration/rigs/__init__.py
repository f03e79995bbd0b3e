"""Test fixtures: small fleets, scripted peers and hostile guests."""
