"""Installed as nova/virt/ferry.py, since Nova looks for a driver only in nova.virt."""

from ferry_nova.driver import FerryDriver

__all__ = ["FerryDriver"]
