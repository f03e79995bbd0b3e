"""Speaks Ferry's protocols from Python, to play an impostor or a man in the middle."""

import contextlib
import socket
import ssl
import struct
import threading
from dataclasses import dataclass

from tests.lab import sandbox, system
from tests.lab.fleet import credentials
from tests.lab.fleet.messages import message
from tests.lab.plan.topology import LANE_PORT

HEADER = struct.Struct("<QII")
TAP_PORT = 7600


@dataclass
class Frame:
    epoch: int
    message: object
    payload: bytes = b""

    @classmethod
    def of(cls, epoch, payload=b"", **body):
        return cls(epoch, message("LaneMessage", **body), payload)

    @property
    def kind(self):
        return self.message.WhichOneof("body")

    def __bytes__(self):
        body = self.message.SerializeToString()
        return HEADER.pack(self.epoch, len(body), len(self.payload)) + body + self.payload


def host_keys(host):
    return credentials.tls_dir("hosts", host.name)


def foreign_keys(host):
    """A certificate with that host's name, from another authority."""
    folder = sandbox.ROOT / "foreign"
    system.run(system.program("ferry"), "init", folder)
    credentials.certify_hosts([host.name], folder)
    return folder / "hosts" / host.name


class Stream:
    """A TLS connection that one thread reads while others write, and that can be half closed.

    `keys` is a folder with a certificate, or None for no certificate. The peer's is not checked.
    """

    def __init__(self, connection, keys, server=False):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        if keys:
            context.load_cert_chain(keys / "cert.pem", keys / "key.pem")
        self.socket = connection
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._in, self._out, self._lock = ssl.MemoryBIO(), ssl.MemoryBIO(), threading.Lock()
        self._tls = context.wrap_bio(self._in, self._out, server)
        self._complete(self._tls.do_handshake)

    @classmethod
    def dial(cls, near, far, keys, port=LANE_PORT):
        return cls(connect(near, far, port), keys)

    def send(self, data):
        with contextlib.suppress(OSError):
            self._complete(lambda: self._tls.write(bytes(data)))

    def read(self, size):
        """Raises OSError if the stream ends first."""
        data = b""
        while len(data) < size:
            if not (more := self._complete(lambda: self._tls.read(size - len(data)))):
                raise ConnectionError
            data += more
        return data

    def frames(self):
        """Until the stream ends."""
        with contextlib.suppress(OSError):
            while True:
                epoch, *sizes = HEADER.unpack(self.read(HEADER.size))
                body, payload = map(self.read, sizes)
                yield Frame(epoch, message("LaneMessage").FromString(body), payload)

    def close(self):
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)

    def _complete(self, operation):
        while True:
            with self._lock:
                try:
                    return operation()
                except ssl.SSLWantReadError:
                    pass
                finally:
                    if self._out.pending:
                        self.socket.sendall(self._out.read())
            if not (received := self.socket.recv(1 << 18)):
                raise ConnectionError
            with self._lock:
                self._in.write(received)


def connect(near, far, port):
    with system.inside(near.name):
        return socket.create_connection((far.place.address, port))


@dataclass
class TappedLane:
    source: Stream
    destination: Stream
    hello: Frame = None
    deaf: bool = False  # one end's closing is kept from the other

    @property
    def index(self):
        return self.hello.message.hello.lane


class Wiretap:
    """Sits between two agents with the keys of both, so it can lose, keep or forge any frame.

    `rule(lane, frame, onward)` sees each frame, and swallows it by returning true.
    """

    def __init__(self, source, destination):
        self.address = f"{destination.place.address}:{TAP_PORT}"
        self.rule = lambda lane, frame, onward: False
        self.lanes = []
        self._ends = source, destination
        with system.inside(destination.name):
            self._listener = socket.create_server((destination.place.address, TAP_PORT))
        threading.Thread(target=self._accept, daemon=True).start()

    def intercept(self, wanted, instead=lambda lane, frame: None):
        """Swallows the first frame that is wanted. The list that is returned gets (lane, frame)."""
        caught, lock = [], threading.Lock()

        def rule(lane, frame, _):
            with lock:
                if caught or not wanted(lane, frame):
                    return False
                caught.append((lane, frame))
            instead(lane, frame)
            return True

        self.rule = rule
        return caught

    def _accept(self):
        while True:
            connection, _ = self._listener.accept()
            threading.Thread(target=self._join, args=[connection], daemon=True).start()

    def _join(self, connection):
        source, destination = self._ends
        try:
            near = Stream(connection, host_keys(source), server=True)
            lane = TappedLane(Stream.dial(destination, source, host_keys(destination)), near)
        except OSError:
            return connection.close()
        threading.Thread(target=self._relay, args=[lane, lane.source, near], daemon=True).start()
        self._relay(lane, near, lane.source)

    def _relay(self, lane, inward, onward):
        for frame in inward.frames():
            if frame.kind == "hello" and not lane.hello:
                lane.hello = frame
                self.lanes.append(lane)
            # Until its hello, a connection is a probe and no lane.
            if not lane.hello or not self.rule(lane, frame, onward):
                onward.send(frame)
        if not lane.deaf:
            onward.close()
