"""What it means for one answer to come after another."""


def after_the_first(record, sightings, condition):
    """(first, call, item) for each request that was sent after `condition` was first answered true.

    A lost store may forget, so the search starts afresh after each such loss.
    """
    firsts = {}
    for call, item in sightings:
        era = record.era(call)
        if era in firsts and call.sent > firsts[era][0].got:
            yield firsts[era], call, item
        elif era is not None and condition(item):
            firsts.setdefault(era, (call, item))


def told(call):
    return f"{call.at} told {call.client} at {call.got:.2f}"
