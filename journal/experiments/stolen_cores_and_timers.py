"""Runs a command on cores that are taken away as a busy host takes a VM's: with their timers and
their packets, and unseen by the scheduler. It needs root, on x86-64.

    taskset -c 4-7 python3 journal/experiments/stolen_cores_and_timers.py 50 \\
        ./dev lab run scenarios/one-guest-10g.json

The number is the percentage of each core that is taken, once in every 6 ms. A timer's
interrupt runs a BPF program that reads the clock over and over. All of it ends with this script.
"""

import ctypes
import fcntl
import os
import random
import struct
import subprocess
import sys

SYS_BPF, SYS_PERF_EVENT_OPEN = 321, 298
PROG_LOAD, PERF_EVENT, SET_BPF = 5, 7, 0x40042408
READS_IN_A_LOOP, MOST_LOOPS = 100, 3000
PERIOD_NS = 6_000_000
libc = ctypes.CDLL(None, use_errno=True)


def call(number, *arguments):
    if (result := libc.syscall(number, *arguments)) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def load_spinner(shortest_ns, longest_ns):
    def op(code, registers=0, offset=0, value=0):
        return struct.pack("<BBhi", code, registers, offset, value)

    read_clock = op(0x85, value=5)  # r0 = bpf_ktime_get_ns()
    code = op(0x85, value=7) + op(0xBC, 0x07)  # r7 = bpf_get_prandom_u32()
    code += op(0x97, 7, 0, longest_ns - shortest_ns) + op(0x07, 7, 0, shortest_ns)
    code += read_clock + op(0x0F, 0x07)  # r7 is now the end
    code += op(0xB7, 6, 0, MOST_LOOPS) + read_clock * READS_IN_A_LOOP
    code += op(0x2D, 0x70, 2)  # if (r0 > r7) break
    code += op(0x17, 6, 0, 1) + op(0x55, 6, -READS_IN_A_LOOP - 3)  # while (--r6 != 0)
    code += op(0xB7) + op(0x95)  # return 0
    text, licence = ctypes.create_string_buffer(code), ctypes.create_string_buffer(b"GPL")
    addresses = map(ctypes.addressof, (text, licence))
    fields = struct.pack("<IIQQ", PERF_EVENT, len(code) // 8, *addresses)
    return call(SYS_BPF, PROG_LOAD, ctypes.create_string_buffer(fields, 128), 128)


share = int(sys.argv[1]) / 100
assert 0 < share <= 0.8
spread = min(share, 0.9 - share)
program = load_spinner(int(PERIOD_NS * (share - spread)), int(PERIOD_NS * (share + spread)))
for core in os.sched_getaffinity(0):
    period_ns = int(PERIOD_NS * random.uniform(1, 1.1))
    clock = ctypes.create_string_buffer(struct.pack("<IIQQ", 1, 128, 0, period_ns), 128)
    fcntl.ioctl(call(SYS_PERF_EVENT_OPEN, clock, -1, core, -1, 0), SET_BPF, program)
sys.exit(subprocess.call(sys.argv[2:]))
