"""What the kernel knows of one machine's TCP connections, through sock_diag(7)."""

import socket
import struct

from tests.lab import system

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_DUMP_REQUEST = 0x301
_INET_DIAG_INFO = 2
_ESTABLISHED = 1
_MESSAGE = struct.Struct("=IHHII")  # nlmsghdr
_REQUEST = struct.Struct("=BBBxI48x")  # inet_diag_req_v2
_ANSWER = struct.Struct("!4xHH16x4s16xQ20x")  # inet_diag_msg: ports, the peer's address, cookie
_ATTRIBUTE = struct.Struct("=HH")
_BYTES_RECEIVED = struct.Struct("=128xQ")  # in tcp_info


class Sockets:
    def __init__(self, machine):
        with system.inside(machine):
            self._netlink = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG)

    def received(self, port):
        """{(the peer's address, the socket's id): bytes}, for connections to or from that port."""
        found = {}
        for answer in self._dump():
            near_port, far_port, peer, cookie = _ANSWER.unpack_from(answer)
            if port in (near_port, far_port):
                found[socket.inet_ntoa(peer), cookie] = _bytes_received(answer)
        return found

    def _dump(self):
        wanted = 1 << (_INET_DIAG_INFO - 1)
        request = _REQUEST.pack(socket.AF_INET, socket.IPPROTO_TCP, wanted, 1 << _ESTABLISHED)
        size = _MESSAGE.size + len(request)
        self._netlink.send(_MESSAGE.pack(size, _SOCK_DIAG_BY_FAMILY, _DUMP_REQUEST, 0, 0) + request)
        while True:
            data, at = self._netlink.recv(1 << 16), 0
            while at < len(data):
                size, kind, *_ = _MESSAGE.unpack_from(data, at)
                if kind != _SOCK_DIAG_BY_FAMILY:
                    return
                yield data[at + _MESSAGE.size : at + size]
                at += _aligned(size)


def _bytes_received(answer):
    at = _ANSWER.size
    while at < len(answer):
        size, kind = _ATTRIBUTE.unpack_from(answer, at)
        if kind == _INET_DIAG_INFO:
            return _BYTES_RECEIVED.unpack_from(answer, at + _ATTRIBUTE.size)[0]
        at += _aligned(size)
    return 0


def _aligned(size):
    return (size + 3) & ~3
