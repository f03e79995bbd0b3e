"""Tells apart successive guests that had the same name."""

import bisect
import collections


class Namesakes:
    """The first guest of a name keeps it, and those after it are NAME#2, NAME#3 and so on."""

    def __init__(self, births):
        self._born = collections.defaultdict(list)
        for birth in births:
            self._born[birth["vm"]].append(birth["time"])

    def at(self, name, time):
        earlier = bisect.bisect_right(self._born.get(name, []), time)
        return f"{name}#{earlier + 1}" if earlier else name

    def in_line(self, line):
        """A copy of a line of the records or of a log, with each guest that it names told apart."""
        if not self._born:
            return line
        who = lambda name: self.at(name, line["time"])
        line = dict(line)
        if "vm" in line:
            line["vm"] = who(line["vm"])
        if "guests" in line:
            line["guests"] = [who(name) for name in line["guests"]]
        if "killed" in line:
            line["killed"] = [[host, who(name)] for host, name in line["killed"]]
        return line
