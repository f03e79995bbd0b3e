"""Many long reads of the events, which any viewer may ask for, hold up every other request.

Breaks P75 and P16. The status is asked for just after them, and must not wait for most of them.
"""

import http.client
import select
import ssl
from concurrent.futures import ThreadPoolExecutor

from fleet import Fleet, main
from promise_scenes import say

from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT

EVENTS, READERS = 3000, 200


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
    token = (credentials.CLI_CONFIG.parent / "admin.token").read_text().strip()

    def connect(_=None):
        address = fleet.controllers["c0"].place.address
        link = http.client.HTTPSConnection(address, API_PORT, timeout=60, context=tls)
        ask(link, "GET", "/v1/rules").getresponse().read()
        return link

    def ask(link, method, path):
        link.request(method, path, headers={"Authorization": f"Bearer {token}"})
        return link

    def make_events(link):
        for _ in range(EVENTS // READERS):
            ask(link, "POST", "/v1/hosts/r0h0/cordon").getresponse().read()

    with ThreadPoolExecutor(16) as pool:
        readers = list(pool.map(connect, range(READERS)))
        list(pool.map(make_events, readers))
    assert len(fleet.get("events?limit=10000")["items"]) >= EVENTS * 0.9
    operator = connect()
    for link in readers:
        ask(link, "GET", "/v1/events?limit=10000")
    count = lambda: len(select.select([link.sock for link in readers], [], [], 0)[0])
    before = count()
    assert ask(operator, "GET", "/v1/status").getresponse().status == 200
    answered = count() - before
    say(answered)
    if answered > READERS / 2:
        return f"the status came only after {answered} of {READERS} long reads"


main(check)
