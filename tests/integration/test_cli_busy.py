"""`ferry` against a stand-in for a controller that is busy at first."""

import http.server
import json
import ssl
import threading
import time

import pytest

from tests.integration.rigs.programs import ferry

pytestmark = pytest.mark.parallel


@pytest.mark.parametrize("status, code", [(200, 0), (409, 4)])
def test_a_busy_controller_is_asked_again_and_has_surely_done_nothing(tmp_path, status, code):
    ferry("init", tmp_path, "--controller=c0=127.0.0.1", "--store=s0=127.0.0.1")
    last = {"id": "h0", "state": "in_service"} if status == 200 else {"error": "a job has it"}
    answers, tries = [(503, {"error": "c0 is busy", "busy": True}), (status, last)], []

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
            self.answer(*answers.pop(0))

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(*(tmp_path / "controllers/c0" / name for name in ("cert.pem", "key.pem")))
    with http.server.HTTPServer(("127.0.0.1", 0), Controller) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        flags = "--config", tmp_path / "admin.toml", f"--controller=127.0.0.1:{server.server_port}"
        ferry("host", "uncordon", "h0", *flags, "--retry-for=60", code=code)
        server.shutdown()
    (first, key), (second, same_key) = tries
    assert second - first >= 1 and key == same_key
