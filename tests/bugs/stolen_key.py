"""What the security reproducers share: a caller at the controllers' port who has a copied key."""

import contextlib
import shutil
import signal
import socket
import struct

from fleet import *
from tests.lab.fleet.messages import message
from tests.lab.plan.topology import CONTROL_PORT

LINK_VERSION = 3  # kLinkVersion in io/net/controller_link.h


def copy_keys(kind, name):
    return shutil.copytree(credentials.tls_dir(kind, name), sandbox.ROOT / f"stolen-{name}")


def unchecked_tls(keys=None):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    if keys:
        tls.load_cert_chain(keys / "cert.pem", keys / "key.pem")
    return tls


def reload_controllers(fleet):
    for controller in fleet.controllers.values():
        controller.process.send_signal(signal.SIGHUP)


def revoke(fleet, host):
    system.run(system.program("ferry"), "keys", "revoke", credentials.FOLDER, host)
    reload_controllers(fleet)


def moves(fleet, vm, destination, within_s=20):
    """Whether a job for that move is accepted, and the guest runs there, in time."""
    body, key = {"kind": "migrate", "vm": vm, "destination": destination}, os.urandom(8).hex()

    def arrived():
        fleet.call("POST", "/v1/jobs", body, key)
        guest = fleet.call("GET", f"/v1/vms/{vm}")[1]
        return (guest.get("host"), guest.get("state")) == (destination, "running")

    return bool(within(within_s, arrived))


class Link:
    """One connection of io/net/channel.h, which a thread keeps alive with empty frames."""

    def __init__(self, controller, keys):
        self.open, self._outbox, self.received = True, [], []
        plain = socket.create_connection((controller.place.address, CONTROL_PORT), timeout=5)
        self._stream = unchecked_tls(keys).wrap_socket(plain)
        in_background(self._serve)

    def send(self, frame):
        self._outbox.append(frame)

    def close(self):
        self.open = False

    def on_frame(self, frame):
        self.received.append(frame)

    def on_beat(self):
        pass

    def _serve(self):
        unread, next_beat = b"", 0
        with contextlib.suppress(OSError), self._stream:
            while self.open:
                if time.monotonic() >= next_beat:
                    next_beat = time.monotonic() + 0.3
                    self.send(b"")
                    self.on_beat()
                self._stream.settimeout(20)
                while self._outbox:
                    frame = self._outbox.pop(0)
                    self._stream.sendall(struct.pack(">I", len(frame)) + frame)
                self._stream.settimeout(0.02)
                with contextlib.suppress(TimeoutError):
                    if not (more := self._stream.recv(1 << 16)):
                        break
                    unread += more
                while len(unread) >= 4 and len(unread) >= 4 + (
                    size := int.from_bytes(unread[:4], "big")
                ):
                    frame, unread = unread[4 : 4 + size], unread[4 + size :]
                    if frame:
                        self.on_frame(frame)
        self.open = False


class FalseHost(Link):
    """Reports for an empty host three times a second, with `claims` added, until `claims` is None."""

    def __init__(self, controller, keys, place, incarnation=7, cell=None):
        self.claims, self.heeded, self._echo = {}, 0, {}
        cell = cell or place.cell
        self._own = {
            "host": place.name,
            "rack": place.rack,
            "cell": cell,
            "incarnation": incarnation,
        }
        self._greeted = False
        super().__init__(controller, keys)
        hello = {"version": LINK_VERSION, "cell": cell, "incarnation": incarnation}
        self.send(message("ToController", hello=hello).SerializeToString())

    @classmethod
    def in_place_of(cls, fleet, host):
        """Takes the host's key and its place. Its own agent stays down."""
        keys = copy_keys("hosts", host)
        fleet.fault("crash", host)
        time.sleep(0.5)
        false_host = cls(
            fleet.controllers[until(fleet.leader, "a leader")], keys, fleet.hosts[host].place
        )
        until(lambda: false_host.heeded > 2, "the leader to answer the false host")
        return false_host

    def claim_once(self, encoded=b"", **claims):
        """Sends one report with these, and goes on as before. Encoded messages in a row decode as one."""
        before, self.claims = self.claims, None
        time.sleep(0.05)
        self._report(claims, encoded)
        until(lambda: not self._outbox or not self.open, "the report to leave")
        time.sleep(0.6)
        self.claims = before

    def on_frame(self, frame):
        heard = message("ToAgent").FromString(frame)
        self._greeted |= heard.leader.here
        if heard.HasField("orders"):
            self._echo = {
                "highest_term": heard.orders.term,
                "orders_sequence": heard.orders.sequence,
            }

    def on_beat(self):
        if self._greeted and (claims := self.claims) is not None:
            self._report(claims)
            self.heeded += bool(self._echo)

    def _report(self, claims, encoded=b""):
        self.send(
            message("ToController", report=self._own | self._echo | claims).SerializeToString()
            + encoded
        )


def false_guest(uid, **spec):
    return {
        "spec": {"vm": uid, "pages": 256, "vcpus": 1} | spec,
        "generation": 1,
        "state": "RUNNING",
    }
