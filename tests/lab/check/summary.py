"""A report in a few lines, for a person."""

_MOST_VIOLATIONS = 20


def lines(report):
    guests = report["guests"]
    evidence = [
        f"{report['split_s']['count']} moves",
        f"{guests['verified']} guests replayed",
        f"{report['stale_frames_rejected']} stale frames rejected",
        f"{report['resume_s']['count']} resumes, the slowest {report['resume_s']['max']:.2f} s",
        f"{guests['lost']} lost",
        "each local disk read back",
    ]
    yield ""
    for number, ((promise, held), seen) in enumerate(zip(report["promises"].items(), evidence), 1):
        yield f"  {'held  ' if held else 'BROKEN'}  {number}. {promise} ({seen})"
    yield ""
    yield _of_chaos(report) if "migrations" in report else _of_job(report)
    if report["clock_error_s"]["count"]:
        yield _of_real_vms(report)
    violations = report["violations"]
    yield from (f"  - {violation}" for violation in violations[:_MOST_VIOLATIONS])
    if violations[_MOST_VIOLATIONS:]:
        yield f"  - and {len(violations) - _MOST_VIOLATIONS} more"
    yield f"\n{report['name']}: {'passed' if report['ok'] else 'FAILED'}"


def _of_job(report):
    guests, stall = report["guests"], report["stall_s"]
    return (
        f"  {guests['moved']} of {guests['total']} guests moved in {report['job_s']:.1f} s."
        f" Stall for each: {stall['mean']:.3f} s mean, {stall['p99']:.3f} s p99;"
        f" {report['calm_stall_s']['mean']:.3f} s mean outside faults."
    )


def _of_real_vms(report):
    waits = report["client_wait_ms"]
    calm = f" The longest wait in a calm move: {waits['max']:.0f} ms." if waits["count"] else ""
    return (
        f"  Real VMs: {report['client_errors']} errors at their clients,"
        f" {report['guest_warnings']} warnings in their kernels' logs, and clocks"
        f" within {report['clock_error_s']['max']:.3f} s.{calm}"
    )


def _of_chaos(report):
    return (
        f"  {report['migrations']['verified']} migrations verified, through"
        f" {report['faults']['total']} faults and {report['jobs']['total']} jobs"
        f" in {report['minutes']} minutes."
    )
