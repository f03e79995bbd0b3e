"""Reads JSON objects into dataclasses whose fields say what they accept."""

import dataclasses
import math

from tests.lab.errors import LabError


def key(check, default=dataclasses.MISSING):
    """A dataclass field. `check(value, where)` returns the value to keep, or raises."""
    return dataclasses.field(default_factory=_factory(default), metadata={"check": check})


def _factory(default):
    return default if default is dataclasses.MISSING else lambda: default


def refuse(where, problem):
    raise LabError(f"{where}: {problem}")


def number(least=0, most=math.inf, whole=False):
    def check(value, where):
        kinds = (int,) if whole else (int, float)
        if type(value) not in kinds or not math.isfinite(value) or not least <= value <= most:
            bounds = f"at least {least}" if most == math.inf else f"from {least} to {most}"
            refuse(where, f"must be a {'whole ' if whole else ''}number, {bounds}")
        return value

    return check


def whole(least=0, most=math.inf):
    return number(least, most, whole=True)


def of_type(kind, description):
    def check(value, where):
        if not isinstance(value, kind):
            refuse(where, f"must be {description}")
        return value

    return check


text = of_type(str, "a string")
flag = of_type(bool, "true or false")
mapping = of_type(dict, "an object")


def one_of(*choices):
    def check(value, where):
        if value not in choices:
            refuse(where, f"must be one of {', '.join(choices)}")
        return value

    return check


def list_of(check_item):
    def check(value, where):
        of_type(list, "a list")(value, where)
        return tuple(check_item(item, f"{where}[{i}]") for i, item in enumerate(value))

    return check


def record(kind):
    def check(value, where):
        # A key that is one of Python's own words, such as `from`, has a field that ends in `_`.
        fields = {field.name.removesuffix("_"): field for field in dataclasses.fields(kind)}
        for name in sorted(mapping(value, where).keys() - fields.keys()):
            refuse(where, f"unknown key '{name}'")
        for name, field in fields.items():
            if name not in value and field.default_factory is dataclasses.MISSING:
                refuse(where, f"'{name}' is missing")
        checked = {k: fields[k].metadata["check"](v, f"{where}.{k}") for k, v in value.items()}
        return kind(**{fields[name].name: kept for name, kept in checked.items()})

    return check


def given(instance):
    """The fields of a flat dataclass that have a value."""
    return {name: value for name, value in vars(instance).items() if value is not None}
