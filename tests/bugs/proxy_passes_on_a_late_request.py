"""An HTTPS proxy holds a request of `ferry`'s, and passes it on over a new connection after a later one. It must change nothing.

`ferry` gives up on the proxy, and repeats its uncordon at a controller. The operator then cordons the host.
Breaks rolls.md (a cordon "lasts until uncordon"). The age of a request's connection says nothing of this one.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    address, held = fleet.controllers["c0"].place.address, []

    def pass_on(method, path, body, headers):
        tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
        link = http.client.HTTPSConnection(address, API_PORT, timeout=15, context=tls)
        link.request(method, path, body, headers)
        return link.getresponse()

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            response = pass_on("GET", self.path, None, dict(self.headers))
            self.send_response(response.status)
            for header in response.getheaders():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(response.read())

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            held.append(("POST", self.path, body, dict(self.headers)))
            self.rfile.read(1)  # until the client gives up

        def log_message(self, *_):
            pass

    keys, tls = credentials.tls_dir("controllers", "c0"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(keys / "cert.pem", keys / "key.pem")
    with system.inside("c0"):
        server = http.server.ThreadingHTTPServer((address, 8443), Proxy)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    server.handle_error = lambda *_: None
    in_background(server.serve_forever)

    def give_up_on_the_proxy():
        both = f"https://{address}:8443,https://{address}:{API_PORT}"
        must_ferry(fleet, f"--controller {both} host uncordon r0h0")
        return held

    until(give_up_on_the_proxy, "the proxy to hold a request", 60)
    fleet.post("hosts/r0h0/cordon")
    status = pass_on(*held[0]).status
    if status < 300 or fleet.get("hosts/r0h0")["state"] == "in_service":
        return f"an uncordon that a proxy had held got {status}, after a later cordon"


main(check)
