"""Real VMs for the lab: a small Linux image, and what runs in it."""
