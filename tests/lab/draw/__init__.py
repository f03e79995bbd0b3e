"""A run as a picture, from its folder of records."""
