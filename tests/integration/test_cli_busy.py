"""`ferry` against a stand-in for a controller that is busy at first."""

import http.server
import json
import ssl
import threading
import time

import pytest

from tests.integration.rigs.programs import ferry

pytestmark = pytest.mark.parallel


BUSY = 503, {"error": "c0 is busy", "busy": True}


def uncordon(tmp_path, answers, code, retry_for, controllers=1):
    """Returns the command's errors, and each try's time and key. The last answer is repeated."""
    ferry("init", tmp_path, "--controller=c0=127.0.0.1", "--store=s0=127.0.0.1")
    tries = []

    class Controller(http.server.BaseHTTPRequestHandler):
        def answer(self, status, body):
            self.send_response(status)
            self.send_header("Content-Length", str(len(text := json.dumps(body).encode())))
            self.end_headers()
            self.wfile.write(text)

        def do_GET(self):
            self.answer(200, {})

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            tries.append((time.monotonic(), self.headers["Idempotency-Key"]))
            self.answer(*answers[min(len(tries), len(answers)) - 1])

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(*(tmp_path / "controllers/c0" / name for name in ("cert.pem", "key.pem")))
    with http.server.HTTPServer(("127.0.0.1", 0), Controller) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        flags = [f"--controller=127.0.0.1:{server.server_port}"] * controllers
        flags += ["--config", tmp_path / "admin.toml", f"--retry-for={retry_for}"]
        done = ferry("host", "uncordon", "h0", *flags, code=code)
        server.shutdown()
    return done.stderr, tries


@pytest.mark.parametrize("status, code", [(200, 0), (409, 4)])
def test_a_busy_controller_is_asked_again_and_has_surely_done_nothing(tmp_path, status, code):
    last = {"id": "h0", "state": "in_service"} if status == 200 else {"error": "a job has it"}
    _, ((first, key), (second, same_key)) = uncordon(tmp_path, [BUSY, (status, last)], code, 60)
    assert second - first >= 1 and key == same_key


def test_a_busy_controller_does_not_speak_for_another_try(tmp_path):
    unsure = 503, {"error": "the leader did not answer in time"}
    errors, _ = uncordon(tmp_path, [unsure, BUSY], 3, retry_for=0, controllers=2)
    assert "c0 is busy" in errors and "another try may have been carried out" in errors
