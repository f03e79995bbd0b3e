"""The dashboard's address on this machine.

Controllers speak HTTPS under an authority that no browser knows, and the lab kills them. So this
does what a load balancer would: it takes plain HTTP on a loopback port, and passes each connection
to the first controller that answers.
"""

import asyncio
import contextlib
import socket
import ssl
import threading

from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT

_HANDSHAKE_TIMEOUT_S = 1


class DashboardProxy:
    """Its socket is made outside the sandbox, where the browser is. It is served from inside."""

    def __init__(self):
        self._listener = socket.create_server(("127.0.0.1", 0))

    def open(self, topology, token_file):
        """Returns an address that signs in with that token."""
        self._addresses = [place.address for place in topology.controllers.values()]
        self._tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
        port = self._listener.getsockname()[1]
        threading.Thread(target=asyncio.run, args=(self._serve(),), daemon=True).start()
        return f"http://127.0.0.1:{port}/#token={token_file.read_text().strip()}"

    async def _serve(self):
        server = await asyncio.start_server(self._carry, sock=self._listener)
        await server.serve_forever()

    async def _carry(self, from_browser, to_browser):
        with contextlib.closing(to_browser):
            if connection := await self._connect():
                from_controller, to_controller = connection
                await asyncio.gather(
                    _copy(from_browser, to_controller), _copy(from_controller, to_browser)
                )

    async def _connect(self):
        for address in self._addresses:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(_HANDSHAKE_TIMEOUT_S):
                    connection = await asyncio.open_connection(address, API_PORT, ssl=self._tls)
                self._addresses = sorted(self._addresses, key=lambda other: other != address)
                return connection
        return None


async def _copy(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()
