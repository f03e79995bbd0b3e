"""Runs QEMU's post-copy (bench/qemu) like a one-guest scenario, and names its figures as ours."""

import json
import subprocess
import sys

from tests.lab import system

_SCRIPT = system.REPOSITORY / "bench/qemu/qemu_postcopy.py"
_RENO = "--sysctl=net.ipv4.tcp_congestion_control=reno"  # BBR makes its TLS five times slower
KEEP_RETRYING = ("--sysctl=net.ipv4.tcp_rto_max_ms=1000", "--sysctl=net.ipv4.tcp_retries2=255")


def qemu(*flags):
    return lambda trial: _migrate(trial.plan.scenario, flags)


def _migrate(scenario, flags):
    command = [sys.executable, _SCRIPT, _RENO, f"--mib={scenario.guests[0].memory_mib}", *flags]
    if mbit := scenario.fleet.host_link_mbit:
        command.append(f"--rate={mbit:.0f}mbit")
    hybrid = "--hybrid" in flags
    if hybrid:  # pre-copy depends on nothing so much as the rate of writes
        group = scenario.guests[0]
        writes = group.vcpus * group.workload.accesses_per_s * group.workload.write_percent / 100
        command.append(f"--writes-per-s={writes:.0f}")
    command += [f"--cut={fault.for_s}" for fault in scenario.faults]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode != 0:
        return {"violations": done.stderr.strip().rpartition("\n")[2] or "QEMU failed"}
    found = json.loads(done.stdout)
    if not found["completed"]:
        return {"violations": "it never resumed"}
    cpu_s_per_gib = found["source_cpu_s_per_gib"] + found["destination_cpu_s_per_gib"]
    return {
        "violations": "" if found["no_write_lost"] else "a write was lost",
        "stall_s.mean": (found["blocktime_ms"] + hybrid * found["downtime_ms"]) / 1000,
        "split_s.mean": (found["split_s"] or 0) if hybrid else found["total_s"],
        "job_s": found["total_s"] if hybrid else None,
        "wire_gib": found["wire_bytes"] / 2**30,
        "blackout_ms.p50": found["downtime_ms"],
        "fault_wait_us.p50": found["guest_stall_p50_us"],
        "fault_wait_us.p99": found["guest_stall_p99_us"],
        "resume_s.max": found.get("heal_to_first_mib_s"),
        "agent_cpu_s_per_gib": cpu_s_per_gib,
    }
