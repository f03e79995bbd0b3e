"""The `tc` commands that give one direction of a link its rate and its queues."""

_FRAME_BYTES = 1514
_LARGEST_BATCH_BYTES = 65536
_EXPEDITED = "ip dsfield 0xb8 0xfc"  # DSCP EF, whatever the two bits of ECN say


def batch_bytes(mbit):
    """A batch of segments that doesn't fit a link's bucket is split, at many times the cost."""
    fitting = int(_burst_bytes(mbit) / 1.09)
    return min(_LARGEST_BATCH_BYTES, fitting) if mbit else _LARGEST_BATCH_BYTES


def shape(device, mbit, fleet, handle):
    """`handle` must differ from the last one for this device.

    That makes the queue new: a waiting batch that is too big for the new bucket would block it.
    """
    limit = int(max(mbit * 125 * fleet.queue_ms, 3 * _FRAME_BYTES))
    burst = min(_burst_bytes(mbit), limit)
    bucket = f"qdisc replace dev {device} root handle 1: tbf burst {burst} limit {limit} rate"
    inner = f"qdisc replace dev {device} parent 1:1 handle {handle:x}:"
    if not fleet.priorities:
        return [f"{bucket} {_rate(mbit)}", f"{inner} bfifo limit {limit}"]

    # Many kernels lack `prio`, so htb sets the rate here, and tbf only splits oversized batches.
    # Marked packets are guaranteed the whole rate. The rest borrow what those leave unused.
    link, marked, rest = (f"{handle:x}:{number}" for number in (1, 2, 3))
    ceiling = f"ceil {_rate(mbit)} cburst {burst} quantum {_LARGEST_BATCH_BYTES}"
    whole = f"htb rate {_rate(mbit)} burst {burst} {ceiling}"
    return [
        f"{bucket} {_rate(100 * mbit)}",
        f"{inner} htb default 3",
        f"class add dev {device} parent {handle:x}: classid {link} {whole}",
        f"class add dev {device} parent {link} classid {marked} {whole}",
        f"class add dev {device} parent {link} classid {rest} htb rate 8bit burst 1 {ceiling}",
        *(f"qdisc add dev {device} parent {kind} bfifo limit {limit}" for kind in (marked, rest)),
        f"filter add dev {device} parent {handle:x}: protocol ip u32 match {_EXPEDITED}"
        f" flowid {marked}",
    ]


def _rate(mbit):
    return f"{mbit * 1e6:.0f}bit"


def _burst_bytes(mbit):
    """Enough for one batch of segments, up to 1 ms' worth, and for a timer that is 200 us late."""
    per_ms = mbit * 125
    return int(max(min(per_ms, _LARGEST_BATCH_BYTES * 1.1), per_ms * 0.2, 3 * _FRAME_BYTES))
