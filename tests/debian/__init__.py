"""An ordinary Debian server as the guest, under checkers that other people wrote."""
