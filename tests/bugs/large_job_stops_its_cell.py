"""A job's record grows past what etcd takes in one request. The leader repeats the write for ever, and its cell never answers again.

This is long_outage_stops_a_large_cell by another road. The record has the request, its first form once it has been changed, and the
id of every guest that was lost before the roll began. Here the request names a host many times over, and nearly 28,000 guests are lost.
The job must then be read back whole by the next leader.
"""

from store_scenes import *

CELL = "larchmont-east-production"
HOSTS, GUESTS = 200, 28_000


def check():
    plane, api = hollow_cell(CELL, HOSTS, GUESTS)
    plane.signal(CELL, signal.SIGSTOP)
    until(lambda: api.get("/v1/status")["hosts"].get("unreachable") == HOSTS, "the silence", 60)
    for number in range(1, HOSTS):  # the roll waits for the first
        api.insist("POST", f"/v1/hosts/{CELL}h{number}/declare-dead", {})
    until(
        lambda: api.get("/v1/status")["vms"].get("lost") == GUESTS - GUESTS // HOSTS,
        "the losses",
        60,
    )
    hosts = [f"{CELL}h0"] * 16_500
    roll = {"kind": "rolling", "hosts": hosts, "must_fit": False, "not_before": time.time() + 3600}
    job = api.insist("POST", "/v1/jobs", roll)["id"]
    change = lambda: api.try_call("POST", f"/v1/jobs/{job}/change", {"max_in_flight": 3})
    answer = within(40, lambda: (tried := change())[0] != 503 and tried)
    if not answer:
        return f"40 s after a large job was changed its cell is silent, and /readyz says {api.try_call('GET', '/readyz')[0]}"
    assert answer[0] == 200, answer
    plane.kill("c0")
    plane.start_controllers()
    request = api.get(f"/v1/jobs/{job}?limit=1")["request"]
    if request.get("max_in_flight") != 3 or request["hosts"] != hosts:
        return "the next leader has another job than the one that was confirmed"


main(check)
