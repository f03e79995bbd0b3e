"""The programs, tested as running processes."""
