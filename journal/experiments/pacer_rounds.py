"""Sums up the pacer's rounds, from the kernel's trace of an unchanged agent.

    pacer_rounds.py TRACE

Put uprobes called `round`, `grow` and `yield` on Pacer's end_round, grow and yield. The last two
fetch their Signs: s=+0(%si):x64 b=+8(%si):x64 o=+16(%si):u8 q=+24(%si):x64 t=+32(%si):x64
"""

import collections
import re
import statistics
import struct
import sys

text = open(sys.argv[1]).read()
rounds = collections.defaultdict(list)
for rule, fields in re.findall(r": (grow|yield): \S+ (.*)", text):
    raw = {key: int(value, 0) for key, value in re.findall(r"(\w)=(\w+)", fields)}
    signs = {key: struct.unpack("d", struct.pack("Q", raw[key]))[0] for key in "sbqt"}
    rounds[rule].append(signs | {"o": raw["o"]})
print("rounds left to TCP:", text.count(": round: ") - sum(map(len, rounds.values())))
for rule, rows in rounds.items():
    seconds = sum(row["s"] for row in rows)
    print(
        f"{rule}: {len(rows)} rounds, {seconds:.1f} s,",
        f"{sum(row['b'] for row in rows) * 8e-6 / seconds:.0f} Mbit/s,",
        f"{sum(row['o'] for row in rows)} overflowed; median ms:",
        *(
            f"{name} {1000 * statistics.median(row[key] for row in rows):.1f}"
            for name, key in (("round", "s"), ("queue", "q"), ("target", "t"))
        ),
    )
every = [row for rows in rounds.values() for row in rows]
print(f"rounds with a short queue: {sum(row['q'] < row['t'] for row in every) / len(every):.0%}")
