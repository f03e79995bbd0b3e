"""usage: sampler.py PID. Prints what the processes under PID use, until its own input ends.

Each line is [time, {branch: [CPU seconds since the last line, resident MiB]}]. A branch is a child
of PID with all below it, or PID alone. This is a process of its own, and reads only /proc/*/stat,
so it takes no lock that a test could want.
"""

import collections
import json
import os
import select
import sys
import time

Process = collections.namedtuple("Process", "parent born ticks pages")
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
PAGE_MIB = os.sysconf("SC_PAGESIZE") / 2**20
LEAST_REST_S = 1
REST_PER_CPU_S = 50  # so it uses at most a fiftieth of a core, however many processes there are


def read_processes():
    found = {}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        try:
            with open(f"/proc/{pid}/stat", "rb") as file:
                stat = file.read().rpartition(b")")[2].split()
            found[pid] = Process(
                int(stat[1]), stat[19], int(stat[11]) + int(stat[12]), int(stat[21])
            )
        except (OSError, IndexError):
            pass  # it has ended
    return found


def usage_by_branch(root, processes, before):
    children = collections.defaultdict(list)
    for pid, process in processes.items():
        children[process.parent].append(pid)
    usage = {}
    for branch in {root, *children.pop(root, [])} & processes.keys() - {os.getpid()}:
        ticks, pages, todo = 0, 0, [branch]
        while todo:
            now, then = processes[pid := todo.pop()], before.get(pid)
            ticks += now.ticks - (then.ticks if then and then.born == now.born else 0)
            pages += now.pages
            todo += children.pop(pid, [])
        usage[branch] = [round(ticks * TICK_S, 2), round(pages * PAGE_MIB)]
    return usage


def main(root):
    os.nice(19)
    before, rest_s = read_processes(), LEAST_REST_S
    while not select.select([sys.stdin], [], [], rest_s)[0]:
        began, processes = time.process_time(), read_processes()
        print(json.dumps([time.time(), usage_by_branch(root, processes, before)]), flush=True)
        before, rest_s = processes, max(
            LEAST_REST_S, REST_PER_CPU_S * (time.process_time() - began)
        )


if __name__ == "__main__":
    main(int(sys.argv[1]))
