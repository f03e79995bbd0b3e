"""What the reproducers about two cells with two leaders share."""

import http.client
import json
import ssl

from fleet import API_PORT, Fleet, credentials, until


def two_leaders(**shape):
    """Returns the fleet, and the name of each cell's leader."""
    fleet = Fleet(racks_per_cell=1, controllers=3, **shape)
    fleet.start()

    def leaders():
        cells = {c["id"]: c["leader"] for c in fleet.get("status")["cells"] if c["available"]}
        return len(set(cells.values())) == 2 and cells

    return fleet, until(leaders, "each cell to have its own leader", 60)


def give_to(host, old, new):
    """In the file only: no controller has read it yet."""
    line, listed = f"{host} {host[:2]} ", credentials.HOSTS_FILE.read_text()
    credentials.HOSTS_FILE.write_text(listed.replace(line + old, line + new))


def connect(fleet, controller):
    tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
    address = fleet.controllers[controller].place.address
    (link := http.client.HTTPSConnection(address, API_PORT, timeout=8, context=tls)).connect()
    return link


def send(link, method, path, body=None):
    token = credentials.ADMIN_TOKEN.read_text().strip()
    link.request(
        method, "/v1/" + path, body and json.dumps(body), {"Authorization": "Bearer " + token}
    )
    response = link.getresponse()
    return response.status, json.loads(response.read())


def ask(fleet, controller, method, path, body=None):
    """The first answer of that controller that is not a 503."""
    attempt = lambda: send(connect(fleet, controller), method, path, body)
    return until(lambda: (answer := attempt())[0] != 503 and answer, path, 30)
