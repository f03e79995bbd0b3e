"""Carries connections from a loopback port outside the sandbox to an address inside it."""

import contextlib
import socket
import threading


def serve(listener, address):
    def accept():
        while True:
            _in_background(_connect, listener.accept()[0], address)

    _in_background(accept)


def _in_background(action, *arguments):
    thread = threading.Thread(target=action, args=arguments, daemon=True)
    thread.start()
    return thread


def _connect(outer, address):
    with outer, contextlib.suppress(OSError), socket.create_connection(address, 2) as inner:
        inner.settimeout(None)
        for end in (outer, inner):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        answers = _in_background(_copy, inner, outer)
        _copy(outer, inner)
        answers.join()


def _copy(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_WR)
