"""Rules on the table of a job's time, and on the report of readiness."""

from tests.promises.history import done
from tests.promises.judging import each, rule

ROUNDING_S = 0.1


def tables(h):
    """Those that every cell of a job of this store has had its part in."""
    return [
        call
        for call in filter(done, h.calls["show time"])
        if h.views["job"].get(call["subject"])
        and h.submitted(call["subject"]) > h.start
        and not call["answer"].get("cells_left_out")
    ]


@rule(255)
def a_jobs_times_add_up(h):
    for call in each(h, tables(h)):
        job, table = call["subject"], call["answer"]
        example = f"{job} at {h.at(call['asked'])}"
        if not -ROUNDING_S < table["job_s"] < call["answered"] - h.submitted(job) + ROUNDING_S:
            yield "a job has taken longer than the time since it was asked for", example
        for phase in table.get("phases", []):
            times = [phase[key] for key in ("half_s", "nine_tenths_s", "last_s") if key in phase]
            is_late = max(times, default=0) > table["job_s"] + ROUNDING_S
            if times != sorted(times) or is_late or phase["done"] > phase["hosts"]:
                yield "a phase's figures are out of order", f"{example}: {phase}"
        shares = [doing["share"] for doing in table.get("doings", [])]
        if shares and abs(sum(shares) - 1) > 0.02:
            yield "the shares of what hosts were doing are not a whole", f"{example}: {shares}"
        end = h.end_of(job)
        if end and end.answered < call["asked"] and "mixed" not in h.fleet["extras"]:
            moved = end.item["vms"].get("moved", 0)
            if (
                not table["has_ended"]
                or table["moves"]["ended"] - table["moves"]["aborted"] < moved
            ):
                yield "the table of an ended job lacks its end, or some of its moves", f"{example}: {table['moves']}, of {moved}"


@rule(256)
def a_host_that_cannot_be_emptied_is_not_ready(h):
    for call in each(h, filter(done, h.calls["list readiness"])):
        hosts = call["answer"]["items"]
        if [host["id"] for host in hosts] != sorted(h.fleet["hosts"]):
            yield "the report of readiness lacks a host", f"{call['via']} at {h.at(call['asked'])}"
        for host in (host for host in hosts if "readiness" in host):
            is_blocked = any(one["blocks"] for one in host["readiness"].get("findings", []))
            if not is_blocked and (
                not host["reachable"] or host["state"] in ("dead", "quarantined")
            ):
                yield "a host that is silent, dead or quarantined is called ready", f"{host['id']} is {host['state']} at {h.at(call['asked'])}"
