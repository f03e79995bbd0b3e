"""A viewer's event streams take every place of a controller, and an admin can no longer cordon a host.

The viewer opens 1,030 streams of `GET /v1/events?follow=true`, once, and keeps them. With `control` it opens 100.
"""

import http.client
import resource
import ssl
import time

from admitted_rig import CONTROL
from fleet import Fleet, main

from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT


def connect(address):
    tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
    link = http.client.HTTPSConnection(address, API_PORT, timeout=60, context=tls)
    link.connect()
    return link


def ask(link, method, path):
    token = credentials.READ_ONLY_TOKEN.read_text().strip()
    link.request(method, path, headers={"Authorization": "Bearer " + token})
    return link.getresponse()


def open_streams(address):
    streams = []
    for _ in range(100 if CONTROL else 1030):
        try:
            answer = ask(connect(address), "GET", "/v1/events?follow=true&limit=1")
            streams += [answer] * (answer.status == 200)
        except (OSError, http.client.HTTPException):
            pass
    return streams


def check():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    fleet = Fleet()
    fleet.start()
    address = fleet.controllers["c0"].place.address
    held = open_streams(address)
    assert held
    time.sleep(2)
    cordon = fleet.ferry("host cordon r0h0")
    if cordon.returncode:
        return (
            f"while a viewer kept {len(held)} event streams, an admin's `ferry host cordon` "
            f"exited with {cordon.returncode}: {' '.join(cordon.text.split())[-160:]}"
        )


main(check)
