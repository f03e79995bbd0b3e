"""Tests of the programs as running processes."""
