"""Judges a run from its folder of records alone."""
