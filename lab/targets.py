"""Turns a scenario's target into the machines, racks or pairs that it means at this moment."""

from lab.scenario import MIGRATION_TARGETS, Share

# A migration further on than this may well be over before a fault has landed on it.
_NEARLY_OVER = 0.8


def resolve(deployment, target, random, held=None):
    """(targets, the guests concerned), or None if there is no such target yet."""
    if isinstance(target, Share):
        count = len(deployment.migrations.in_flight()) * target.percent_of_migrations / 100
        chosen = _choose(deployment, max(1, round(count)), random)
        return (sorted({m.pair for m in chosen}), [m.vm for m in chosen]) if chosen else None
    if target in MIGRATION_TARGETS:
        for migration in [held] if held else _choose(deployment, 1, random):
            meanings = {
                "source": migration.source,
                "destination": migration.destination,
                "source_rack": deployment.topology.hosts[migration.source].rack,
                "migration": (migration.source, migration.destination),
            }
            return [meanings[target]], [migration.vm]
        return None
    if target == "leader":
        leader = deployment.leader()
        return leader and ([leader], None)
    groups = {"all_controllers": deployment.controllers, "all": deployment.hosts}
    return list(groups.get(target, [target])), None


def describe(targets):
    names = [name if isinstance(name, str) else " to ".join(name) for name in targets]
    return ", ".join(names[:4]) + (f" and {len(names) - 4} more" if names[4:] else "")


def _choose(deployment, count, random):
    moving = [
        migration
        for migration in deployment.migrations.in_flight()
        if not migration.paused and all(deployment.hosts[h].undisturbed for h in migration.pair)
    ]
    moving.sort(key=lambda migration: migration.vm)
    if moving:  # so that waiting for a target uses no draws
        random.shuffle(moving)
    return sorted(moving, key=lambda migration: migration.share_arrived > _NEARLY_OVER)[:count]
