"""The user of one real VM: fills its Redis, keeps asking, and says what it sees as lines of JSON.

It is a process of its own, so that the lab's other work can't lengthen the waits that it measures.
Each line on its standard input asks it to read every key back.

    python3 -m tests.lab.linux.user IP/PREFIX KEYS WORKLOAD_JSON
"""

import itertools
import json
import random
import sys
import threading
import time

from tests.lab.linux.client import Client

_TELL_EVERY_S = 0.1
_telling = threading.Lock()


def key_drawer(keys, workload):
    """A function that gives the next key to ask for. Busy keys are scattered by the seed."""
    draws = random.Random(workload["seed"])
    ranked = draws.sample(range(keys), keys)
    if workload["pattern"] == "sequential":
        return itertools.cycle(range(keys)).__next__
    if workload["pattern"] == "zipf":
        weights = list(itertools.accumulate(n ** -workload["skew"] for n in range(1, keys + 1)))
        return lambda: draws.choices(ranked, cum_weights=weights)[0]
    if workload["pattern"] == "hotset":
        split = min(max(1, round(keys * workload["hot_percent"] / 100)), keys - 1)
        hot, cold, share = ranked[:split], ranked[split:], workload["hot_access_percent"] / 100
        return lambda: draws.choice(hot if draws.random() < share else cold)
    return lambda: draws.randrange(keys)


def tell(event, **facts):
    with _telling:
        print(json.dumps({"event": event, "time": time.time()} | facts), flush=True)


def report_requests(client):
    """Only the slowest of each tenth of a second is kept, as the figures need no more."""
    errors_told = 0
    while True:
        time.sleep(_TELL_EVERY_S)
        if requests := client.requests[:]:
            del client.requests[: len(requests)]
            sent, answered = max(requests, key=lambda request: request[1] - request[0])
            tell("requests", count=len(requests), sent=sent, answered=answered)
        for error in client.errors[errors_told:]:
            errors_told += 1
            tell("error", error=error)


def check(client):
    try:
        client.read_back()
        clock_s = client.clock_error_s()
    except OSError as error:
        return {"ok": False, "error": f"its client could not read back: {error}"}
    return {"ok": not client.errors, "wrong": client.errors[:3], "clock_s": clock_s}


def main(address, keys, workload):
    client = Client(address, keys, workload["seed"])
    client.fill()
    tell("filled", clock_s=client.clock_error_s())
    threading.Thread(target=report_requests, args=[client], daemon=True).start()
    pace = workload["accesses_per_s"], workload["write_percent"], key_drawer(keys, workload)
    busy = workload["pattern"] != "idle"
    for number in itertools.count(1):
        if busy:
            client.start(*pace)
        if not sys.stdin.readline():
            return
        if busy:
            client.stop(timeout_s=None)
        tell("checked", number=number, verdict=check(client))


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), json.loads(sys.argv[3]))
