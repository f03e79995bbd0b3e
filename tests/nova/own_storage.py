"""Gives each compute service its own host's storage at one path, though all share one thread.

Each host has a mount namespace, which the thread enters for as long as that host's driver runs.
"""

import ctypes
import functools
import inspect
import os

import greenlet

_CLONE_FS, _CLONE_NEWNS, _MS_BIND = 0x200, 0x20000, 0x1000
_libc = ctypes.CDLL(None, use_errno=True)


def _must(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _this_namespace():
    return os.open("/proc/thread-self/ns/mnt", os.O_RDONLY)


class OwnStorage:
    def __init__(self, path, folders):
        """With no folders, the hosts share that path."""
        self._namespaces, self._host = {None: _this_namespace()}, None
        for host, folder in folders.items():
            _must(_libc.unshare(_CLONE_NEWNS))
            _must(_libc.mount(folder.encode(), path.encode(), None, _MS_BIND, None))
            self._namespaces[host], self._host = _this_namespace(), host
            self._enter(None)
        greenlet.settrace(lambda _, ends: self._enter(getattr(ends[1], "host", None)))

    def _enter(self, host):
        if host != self._host and host in self._namespaces:
            _must(_libc.unshare(_CLONE_FS))  # from threads that have started since
            _must(_libc.setns(self._namespaces[host], _CLONE_NEWNS))
            self._host = host

    def as_host(self, host, function):
        @functools.wraps(function)
        def call(*arguments, **keys):
            thread = greenlet.getcurrent()
            before, thread.host = getattr(thread, "host", None), host
            self._enter(host)
            try:
                return function(*arguments, **keys)
            finally:
                thread.host = before
                self._enter(before)

        return call

    def give_to(self, driver, host):
        for name, _ in inspect.getmembers(type(driver), inspect.isfunction):
            if not name.startswith("__"):
                setattr(driver, name, self.as_host(host, getattr(driver, name)))
