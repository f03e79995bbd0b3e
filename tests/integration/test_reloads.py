"""A withdrawn token or key stops working whatever else is wrong, and what is wrong is shown."""

import base64
import http.client
import os
import socket
import ssl
import time

from tests.lab import sandbox, system
from tests.lab.fleet import credentials
from tests.lab.plan.topology import API_PORT, OPERATOR_ADDRESS
from tests.integration.rigs.agents import PATIENCE_S, sandboxed, until
from tests.integration.rigs.rolling import Fleet, with_rules

REVOCATION_LIMIT_S = 5  # two are promised, and a webhook may hang for ten
WEBHOOK_PORT = 8080


def revoke_and_expect_refusal(fleet):
    fleet.must(f"keys revoke {credentials.FOLDER} {fleet.a.name}")
    fleet.reload()
    refused = lambda: "its key is revoked" in str(fleet.api.get("/v1/status"))
    system.wait_until(refused, "the key to be refused", REVOCATION_LIMIT_S)


@sandboxed
def test_a_stream_of_events_ends_when_its_token_is_withdrawn():
    fleet = Fleet(guests=0)
    token = credentials.READ_ONLY_TOKEN.read_text().strip()
    tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
    address = fleet.controllers["c0"].place.address
    client = http.client.HTTPSConnection(address, API_PORT, context=tls, timeout=PATIENCE_S)
    client.request("GET", "/v1/events?follow=true", headers={"Authorization": f"Bearer {token}"})
    stream = client.getresponse()
    assert stream.status == 200

    lines = credentials.TOKENS.read_text().splitlines(keepends=True)
    credentials.TOKENS.write_text("".join(line for line in lines if token not in line))
    fleet.reload_and_wait()
    fleet.create("secret", fleet.a)
    for line in stream:
        assert b"secret" not in line


@sandboxed
def test_a_bad_rules_file_needs_attention_and_holds_up_no_revocation():
    flags = with_rules()
    fleet = Fleet(guests=0, flags=flags)
    flags["rules-file"].write_text("{,}")
    revoke_and_expect_refusal(fleet)
    until(lambda: "rules.json" in fleet.ferry("status").stdout, "the file to be named")


def fleet_with_a_webhook():
    """Nothing listens at its URL yet."""
    secret = base64.b64encode(os.urandom(32)).decode()
    webhooks = sandbox.ROOT / "webhooks"
    webhooks.write_text(f"pager http://{OPERATOR_ADDRESS}:{WEBHOOK_PORT}/ whsec_{secret} vm\n")
    os.environ["no_proxy"] = "*"
    return Fleet(guests=0, flags={"webhooks": webhooks})


@sandboxed
def test_a_webhook_that_cannot_be_delivered_needs_attention():
    fleet = fleet_with_a_webhook()
    fleet.create("vm", fleet.b)
    until(lambda: "pager" in fleet.ferry("status").stdout, "the webhook to be named")


@sandboxed
def test_a_webhook_that_hangs_holds_up_no_revocation():
    fleet = fleet_with_a_webhook()
    receiver = socket.create_server((OPERATOR_ADDRESS, WEBHOOK_PORT))
    receiver.settimeout(PATIENCE_S)
    fleet.create("vm", fleet.b)
    with receiver.accept()[0]:  # and never answered
        fleet.reload()
        time.sleep(0.5)  # so that the revocation comes after this reload has read its list
        revoke_and_expect_refusal(fleet)
