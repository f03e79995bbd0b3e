"""Every way of checking Ferry. README.md says which finds what."""
