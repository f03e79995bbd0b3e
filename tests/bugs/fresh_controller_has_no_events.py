"""A controller that has just come back answers `GET /v1/events` with 200 and an empty list, before it has read the events.

So the audit trail is shown as empty, for as long as it takes to load. Here there are 20,000 events, a fifth of what is kept, and the
controller is restarted five times. With `calm` as an argument the client waits for three seconds first, and the list is whole.

Breaks "a node that comes back catches up before it answers", and openapi.yaml:269 ("one order that all controllers share").
Cause: api/events.cc:59 asks only whether the election has reached the store, and not whether EventLog::fetch has ever succeeded.
"""

from fleet import *


def check():
    fleet = Fleet()
    fleet.start()
    controller = fleet.controllers["c0"]
    link = http.client.HTTPSConnection(
        controller.place.address,
        API_PORT,
        context=ssl.create_default_context(cafile=credentials.AUTHORITY),
    )
    viewer = {"Authorization": "Bearer " + credentials.READ_ONLY_TOKEN.read_text().strip()}
    for _ in range(20000):  # a refusal is an audit event too
        link.request("POST", "/v1/hosts/r0h0/uncordon", headers=viewer)
        link.getresponse().read()
    time.sleep(2)
    empty = 0
    for _ in range(5):
        controller.restart()
        time.sleep(3 * ("calm" in sys.argv))
        first = until(
            lambda: (answer := fleet.call("GET", "/v1/events?kind=audit&limit=1"))[0] == 200
            and answer,
            "an answer",
            60,
            0.001,
        )
        empty += not first[1]["items"]
    if empty:
        return f"after {empty} of 5 restarts, the controller's first answer was that the audit trail is empty"


main(check)
