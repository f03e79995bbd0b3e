"""How each machine's cores were used, by the records of run/cores.py."""

import bisect
import collections

from tests.lab.check.history import History


class Cores:
    def __init__(self, history: History) -> None:
        self._samples = collections.defaultdict(list)
        for line in history.read("cores"):
            self._samples[line["address"]].append(line)

    def used_s(self, address: str, start: float, end: float) -> collections.Counter[str]:
        """The seconds of each kind between two moments. A loss of power resets the counts."""
        samples = self._samples[address]
        first, last = (bisect.bisect(samples, t, key=lambda s: s["time"]) for t in (start, end))
        used: collections.Counter[str] = collections.Counter()
        for before, after in zip(samples[first:last], samples[first + 1 : last]):
            used += collections.Counter(after["used_s"]) - collections.Counter(before["used_s"])
        return used
