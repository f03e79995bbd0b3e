"""A command is carried out, but its answer is lost. `ferry` sends it again by itself, and it is carried out a second time.

`uncordon`: meanwhile another operator has seen the host in service, evacuated it and been told that it is safe to reboot.
The repeat opens it, it gets a guest, and the reboot kills that guest. Breaks P23, P83 and P102.
`resume`: meanwhile another operator has seen the job run, and paused it. The repeat resumes it. Breaks P55.
`retry`: nobody else acts. The patch fails again at once, and the repeat flashes the host once more.
A proxy loses the answer. With `control` it passes the answer on.
"""

import http.client
import ssl
import sys
import threading

from fleet import Fleet, in_background, main, shell_script, until, within
from promise_scenes import CONTROL, must_ferry

from tests.lab import sandbox
from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT

RUNS = sandbox.ROOT / "runs"


def through_a_proxy(fleet, line, meanwhile):
    """Runs the command once. `meanwhile` runs when the controller has answered its first copy."""
    address, answered, over = fleet.controllers["c0"].place.address, [], threading.Event()

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers["Content-Length"] or 0))
            if answered:
                over.wait()
            tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
            link = http.client.HTTPSConnection(address, API_PORT, context=tls)
            link.request(self.command, self.path, body or None, dict(self.headers))
            response = link.getresponse()
            text = response.read()
            if self.command == "POST" and response.status == 200 and not answered:
                answered.append(True)
                if not CONTROL:
                    return
            self.send_response(response.status)
            for header in response.getheaders():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(text)
            self.close_connection = False

        do_POST = do_GET
        protocol_version = "HTTP/1.1"

        def log_message(self, *_):
            pass

    keys, tls = credentials.tls_dir("controllers", "c0"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(keys / "cert.pem", keys / "key.pem")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", API_PORT), Proxy)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    server.handle_error = lambda *_: None
    in_background(server.serve_forever)
    command = fleet.ferry(f"--controller 127.0.0.1 {line}", wait=False)
    until(lambda: answered, "the first answer", 30)
    meanwhile()
    over.set()
    command.communicate()


def uncordon(fleet):
    def evacuate():
        until(lambda: fleet.get("hosts/r0h0")["state"] == "in_service", "the uncordon", 10)
        must_ferry(fleet, "evacuate r0h0")
        must_ferry(fleet, "host safe-to-reboot r0h0 --wait")

    fleet.boot("old", "r0h1")
    must_ferry(fleet, "host cordon r0h0")
    through_a_proxy(fleet, "host uncordon r0h0", evacuate)
    create = lambda: fleet.ferry("vm create new --memory 16 --host r0h0").returncode == 0
    if within(5, create) and (killed := fleet.reboot("r0h0")):
        return f"one `ferry host uncordon` opened r0h0 both before and after it was called safe, and its reboot killed {killed}"


def resume(fleet):
    def pause():
        assert fleet.get(f"jobs/{job}")["state"] == "running"
        must_ferry(fleet, f"job pause {job}")

    fleet.boot("db", "r0h0")
    job = must_ferry(fleet, "migrate db --not-before 2099-01-01T00:00:00Z --detach").strip()
    must_ferry(fleet, f"job pause {job}")
    through_a_proxy(fleet, f"job resume {job}", pause)
    if fleet.get(f"jobs/{job}")["state"] != "paused":
        return "one `ferry job resume` resumed the job both before and after an acknowledged pause"


def retry(fleet):
    runs = lambda: len(RUNS.read_text().split()) if RUNS.exists() else 0
    failed = lambda times: runs() == times and fleet.get(f"jobs/{job}").get("failures")
    limits = "--canary-hosts 0 --max-hosts-down 2 --max-failed-hosts 1"
    job = must_ferry(fleet, f"roll all {limits} --detach").strip()
    until(lambda: failed(1), "the failure", 30)
    again = lambda: until(lambda: failed(2), "the second failure", 12)
    through_a_proxy(fleet, "host retry r0h0", again)
    if within(5, lambda: runs() > 2):
        return "one `ferry host retry` had a failed host flashed twice more"


def check():
    patch = shell_script("patch", f"test $1 = r0h0 || sleep 600; echo run >>{RUNS}; exit 1")
    fleet = Fleet(racks=1, flags={"patch-command": patch})
    fleet.start()
    return (resume if "resume" in sys.argv else retry if "retry" in sys.argv else uncordon)(fleet)


main(check)
