"""A second port for a server on the loopback, which a test can cut off."""

import contextlib
import select
import socket
import socketserver
import threading


class Relay(socketserver.ThreadingTCPServer):
    """Passes bytes on only while `is_open` is set."""

    daemon_threads = True

    def __init__(self, ip, port):
        super().__init__((ip, 0), None)
        self._target = ip, port
        self.address = f"{ip}:{self.server_address[1]}"
        self.is_open = threading.Event()
        self.is_open.set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def finish_request(self, client, _):
        with contextlib.suppress(OSError), socket.create_connection(self._target) as server:
            while True:
                for sender in select.select([client, server], [], [])[0]:
                    if not (data := sender.recv(65536)):
                        return
                    self.is_open.wait()
                    (server if sender is client else client).sendall(data)
