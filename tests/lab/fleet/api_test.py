"""The lab's client repeats a change only if every controller has said that it did nothing."""

from types import SimpleNamespace
from unittest import mock

import pytest

from tests.lab.fleet import api

BUSY = (503, {"error": "it is busy", "busy": True})
UNSURE = (503, {"error": "cell a is electing a leader"})


@pytest.mark.parametrize(
    "answers, result, rests",
    [
        ([BUSY, (201, {})], (201, {}), 0),
        ([BUSY, BUSY, BUSY, BUSY, (201, {})], (201, {}), 2),
        ([BUSY, UNSURE], (None, UNSURE[1]), 0),
        ([UNSURE, BUSY], (None, UNSURE[1]), 0),
    ],
)
def test_busy_controllers_are_asked_again(answers, result, rests):
    controllers = [SimpleNamespace(name=name, undisturbed=True) for name in ("c0", "c1")]
    with (
        mock.patch.object(api, "credentials"),
        mock.patch.object(api.Api, "read_authority"),
        mock.patch.object(api.Api, "_exchange", side_effect=answers),
        mock.patch.object(api.time, "sleep") as sleep,
    ):
        assert api.Api(controllers, mock.Mock()).call("POST", "/v1/vms", {}) == result
    assert sleep.call_count == rests
