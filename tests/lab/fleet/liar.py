"""An attacker with one host's key, who sends false reports about other hosts' guests."""

import contextlib
import itertools
import socket
import ssl
import struct
import subprocess
import time

from tests.lab.fleet import credentials
from tests.lab.fleet.messages import message
from tests.lab.plan.topology import CONTROL_PORT

_REPORT_INTERVAL_S = 0.1
_LINK_VERSIONS = (3, 2)  # so that the last release can be attacked too


class Liar:
    def __init__(self, name, rack, cell, incarnation=1):
        self.name = name
        self.reports_heeded = 0  # sent in answer to orders, and so certain to be read
        self.calls = 0  # those that a leader has answered
        self.term_proof = message("TermProof")
        self._cell = cell
        self._self = {"host": name, "rack": rack, "cell": cell, "incarnation": incarnation}
        self._numbers = itertools.count()

    def claim(self, draws, vm, generation, other_host):
        """Part of a report, by which a move of that guest would seem to have completed.

        `vm` is its VmSpec, as far as the attacker knows it.
        """
        move = {"id": f"lie-{next(self._numbers)}", "vm": vm, "generation": generation}
        away = move | {"source": self.name, "destination": other_host}
        here = move | {"source": other_host, "destination": self.name}
        ended = {"id": move["id"], "vm": vm["vm"], "generation": generation, "result": "COMPLETED"}
        finishing = {"spec": here, "role": "DESTINATION", "committed": True, "state": "FINISHING"}
        running = {"spec": vm, "generation": generation + 1, "state": "RUNNING"}
        return draws.choice(
            [
                {"outcomes": [ended | {"migration": away, "role": "SOURCE"}]},
                {"outcomes": [ended | {"migration": here, "role": "DESTINATION"}]},
                {"migrations": [finishing]},
                {"guests": [running]},
            ]
        )

    def sign_term(self, term):
        """Makes a proof of that term, as a controller would, but with the host's key."""
        keys = credentials.tls_dir("hosts", self.name)
        statement = f"ferry: I lead cell {self._cell} in term {term}, named forged"
        command = ["openssl", "dgst", "-sha256", "-sign", keys / "key.pem"]
        signed = subprocess.run(command, input=statement.encode(), capture_output=True, check=True)
        self.term_proof = message(
            "TermProof",
            term=term,
            term_name="forged",
            certificates_pem=(keys / "cert.pem").read_text(),
            signature=signed.stdout,
        )

    def report(self, controller, make_claims, for_s):
        """Keeps reporting what `make_claims()` gives, unless that controller does not lead."""
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname = False
        tls.load_verify_locations(credentials.AUTHORITY)
        keys = credentials.tls_dir("hosts", self.name)
        tls.load_cert_chain(keys / "cert.pem", keys / "key.pem")
        address = controller.place.address, CONTROL_PORT
        end = time.monotonic() + for_s
        for version in _LINK_VERSIONS:
            with contextlib.suppress(OSError, struct.error):
                with tls.wrap_socket(socket.create_connection(address, timeout=2)) as stream:
                    return self._converse(stream, version, make_claims, end)

    def _converse(self, stream, version, make_claims, end):
        incoming, echo = stream.makefile("rb"), {}
        hello = {"version": version, "cell": self._cell, "term_proof": self.term_proof}
        _send(stream, message("ToController", hello=hello))
        while time.monotonic() < end:
            (size,) = struct.unpack(">I", incoming.read(4))
            heard = message("ToAgent").FromString(incoming.read(size))
            if heard.HasField("leader") and not heard.leader.here:
                return
            self.calls += heard.HasField("leader")
            if heard.HasField("orders"):
                echo = {"highest_term": heard.orders.term, "orders_sequence": heard.orders.sequence}
            sent = message("ToController", report=self._self | echo)
            for claim in make_claims():
                sent.report.MergeFrom(message("Report", **claim))
            _send(stream, sent)
            self.reports_heeded += bool(echo)
            time.sleep(_REPORT_INTERVAL_S)


def _send(stream, sent):
    body = sent.SerializeToString()
    stream.sendall(struct.pack(">I", len(body)) + body)
