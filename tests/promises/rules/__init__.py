"""The rules, by subject. Importing them gives each to `judge`."""

from tests.promises.judging import judge
from tests.promises.rules import api, enrolments, guests, hosts, jobs, memory, moves, nodes, rolls

__all__ = [
    "judge",
    "api",
    "enrolments",
    "guests",
    "hosts",
    "jobs",
    "memory",
    "moves",
    "nodes",
    "rolls",
]
