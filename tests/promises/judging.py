"""Runs the rules on a history. Each is numbered for a row of README.md, yields (what, example) for
every breach, and counts the cases that it has judged."""

import collections


RULES = []


def rule(number, beyond_the_store=False):
    """Some rules hold through the loss of the whole store (P21). The others judge each store apart."""
    return lambda function: RULES.append((number, function, beyond_the_store)) or function


def judge(history, every=False):
    """A line for each kind of breach, and how many cases each rule has judged."""
    lines, cases, eras = [], {}, list(history.eras())
    for number, function, beyond_the_store in sorted(RULES, key=lambda one: one[0]):
        found, history.cases = collections.defaultdict(list), 0
        for era in [history] if beyond_the_store else eras:
            for what, example in function(era):
                found[what].append(example)
        cases[f"P{number} {function.__name__}"] = history.cases or len(found)
        for what, examples in found.items():
            subjects = list(
                {example.split()[0]: example for example in reversed(examples)}.values()
            )[::-1]
            shown = subjects if every else subjects[:1]
            lines += [
                f"P{number} broken: {what} ({len(subjects)} of them): {example}"
                for example in shown
            ]
    return lines, cases


def each(h, things):
    """Counts the cases that a rule has judged."""
    for thing in things:
        h.counted()
        yield thing
