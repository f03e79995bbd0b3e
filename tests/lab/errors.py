"""The lab's own ways to fail, as opposed to a verdict on the system."""


class LabError(Exception):
    """The lab could not do what was asked. The message is one line, for a person."""
