"""The rules, by subject. Importing them gives each to `judge`."""

from tests.promises.judging import judge
from tests.promises.rules import api, disks, enrolments, guests, hosts, jobs, memory, moves, nodes
from tests.promises.rules import reports, rolls, writes

__all__ = [
    "judge",
    "api",
    "disks",
    "enrolments",
    "guests",
    "hosts",
    "jobs",
    "memory",
    "moves",
    "nodes",
    "reports",
    "rolls",
    "writes",
]
