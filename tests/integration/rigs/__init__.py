"""What the tests stand on: small fleets, scripted peers and hostile guests."""
