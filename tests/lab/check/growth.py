"""Whether the programs that lived through a whole run grew in memory or descriptors."""

import collections
import statistics

# Allocators keep some of what is freed, and a few kinds of history fill up to their bounds.
_MEMORY_SLACK_MIB, _MEMORY_SLACK_SHARE = 8, 0.1
# A controller's links move with the leadership, and a fenced lane is drained for a minute.
_DESCRIPTOR_SLACK = 32
# An agent holds these for each guest, and a host may well end a run with more guests than before.
_DESCRIPTORS_FOR_A_GUEST = 5


def measure(history):
    """{machine: figures}, for each whose main program was never started again."""
    by_machine = collections.defaultdict(list)
    for line in history.read("usage"):
        if line["time"] >= history.job_start:
            by_machine[line["machine"]].append(line)
    return {
        machine: _figures(samples)
        for machine, samples in sorted(by_machine.items())
        if len({sample["pid"] for sample in samples}) == 1 and len(samples) >= 4
    }


def _own_descriptors(sample):
    return sample["descriptors"] - _DESCRIPTORS_FOR_A_GUEST * sample["guest_count"]


def _figures(samples):
    """Use varies with load, so only an end that is above the whole first half counts as a leak."""
    count = len(samples)
    quarters = [samples[count * index // 4 : count * (index + 1) // 4] for index in range(4)]

    def each(summary, value):
        return [round(summary(map(value, quarter)), 1) for quarter in quarters]

    return {
        "rss_mib_median": each(statistics.median, lambda sample: sample["rss_kib"] / 1024),
        "rss_mib_max": each(max, lambda sample: sample["rss_kib"] / 1024),
        "descriptors_min": each(min, _own_descriptors),
        "descriptors_median": each(statistics.median, _own_descriptors),
    }


def breaches(figures):
    for machine, quarters in figures.items():
        before, after = max(quarters["rss_mib_max"][:2]), quarters["rss_mib_median"][-1]
        if after > before * (1 + _MEMORY_SLACK_SHARE) + _MEMORY_SLACK_MIB:
            yield f"the program of {machine} grew from at most {before} MiB to {after} MiB"
        before, after = max(quarters["descriptors_median"][:2]), quarters["descriptors_min"][-1]
        if after > before + _DESCRIPTOR_SLACK:
            yield f"the program of {machine} went from {before} descriptors to at least {after}"
