"""An ordinary Debian server as the guest, under checkers from other projects."""
