"""Turns a scenario's target into the machines, racks or pairs that it means at this moment."""

from tests.lab.plan.scenario import MIGRATION_TARGETS, Share

# A migration that is further on than this may end before a fault takes effect.
_NEARLY_OVER = 0.8


def resolve(deployment, target, random, held=None):
    """(targets, the guests concerned), or None if there is no such target yet."""
    if isinstance(target, Share):
        return _share(deployment, target.percent_of_migrations, random)
    if target in MIGRATION_TARGETS:
        for migration in [held] if held else _candidates(deployment, random):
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


def _share(deployment, percent, random):
    """A network fault hits every migration between two hosts, so all of those count toward the
    share."""
    wanted = max(1, round(len(deployment.migrations.in_flight()) * percent / 100))
    guests_on = {}
    for migration in _candidates(deployment, random):
        guests_on.setdefault(migration.pair, []).append(migration.vm)
    pairs, guests = [], []
    for pair, on_pair in guests_on.items():
        if len(guests) < wanted:
            pairs.append(pair)
            guests += on_pair
    return (pairs, guests[:wanted]) if pairs else None


def _candidates(deployment, random):
    """The migrations that a fault may aim at, the best first."""
    moving = [
        migration
        for migration in deployment.migrations.in_flight()
        if not migration.paused and all(deployment.hosts[h].undisturbed for h in migration.pair)
    ]
    moving.sort(key=lambda migration: migration.vm)
    random.shuffle(moving)
    return sorted(moving, key=lambda migration: migration.share_arrived > _NEARLY_OVER)
