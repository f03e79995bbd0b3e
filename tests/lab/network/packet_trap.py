"""Diverts packets to the lab, which holds or corrupts them and then sends them on."""

import itertools
import socket
import struct
import threading

from tests.lab import system
from tests.lab.network.filters import REINJECTED_MARK
from tests.lab.network.wiring import device

_ETH_P_IP = 0x0800
_SOL_PACKET = 263
_PACKET_VNET_HDR = 15
_PACKET_QDISC_BYPASS = 20
# A packet here starts with a virtio-net header, and then the Ethernet header.
_IP_OFFSET = 10 + 14
_numbers = itertools.count()


def _packet_socket():
    made = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    made.setsockopt(_SOL_PACKET, _PACKET_VNET_HDR, 1)
    return made


def _tcp_offset(packet):
    return _IP_OFFSET + 4 * (packet[_IP_OFFSET] & 0xF)


def payload_offset(packet):
    tcp = _tcp_offset(packet)
    return tcp + 4 * (packet[tcp + 12] >> 4)


def flip_past_checksum(packet, random):
    """Flips one bit up and the same bit of the next 16-bit word down, so that TCP's checksum stays
    right."""
    start = payload_offset(packet)
    places = range(start, len(packet) - 3, 4)
    for at in random.sample(places, min(len(places), 8)):
        first, second = struct.unpack_from("!HH", packet, at)
        if differing := first ^ second:
            bit = differing & -differing
            return packet[:at] + struct.pack("!HH", first ^ bit, second ^ bit) + packet[at + 4 :]
    return packet


class PacketTrap:
    """Calls `on_packet(packet_trap, packet)`, on its own thread, for all that is sent to `device`."""

    def __init__(self, topology, on_packet):
        self.device = f"trap{next(_numbers)}"  # with "-b", a name has room for 15 characters
        self._edges = {
            socket.inet_aton(address): device("edge", *whose)
            for address, whose in topology.names.items()
        }
        self._on_packet = on_packet
        far_end = f"{self.device}-b"
        pair = f"link add {self.device} up type veth peer name {far_end}"
        system.batch("ip", [pair, f"link set {far_end} up"])
        self._in = _packet_socket()
        self._in.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 28)
        self._in.bind((far_end, _ETH_P_IP))
        self._in.settimeout(0.02)
        self._out = _packet_socket()
        self._out.setsockopt(_SOL_PACKET, _PACKET_QDISC_BYPASS, 1)
        self._out.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, REINJECTED_MARK)
        self._draining = False
        self._thread = threading.Thread(target=self._read, daemon=True)
        self._thread.start()

    def send_on(self, packet):
        """Puts a packet back after the last queue, where other faults still see it."""
        edge = self._edges[packet[_IP_OFFSET + 16 : _IP_OFFSET + 20]]
        self._out.sendto(packet, (edge, _ETH_P_IP))

    def drain(self):
        """Returns once every packet that came has been handled."""
        self._draining = True
        self._thread.join()

    def close(self):
        self._in.close()
        self._out.close()
        system.run("ip", "link", "delete", self.device)

    def _read(self):
        while True:
            try:
                self._on_packet(self, self._in.recv(1 << 17))
            except TimeoutError:
                if self._draining:
                    return
