"""The audit's guarded rolls must pass, and their checks must catch any tampering with the record."""

import copy

import pytest

from tests.audit.check import rolls
from tests.integration.rigs.audited import Audited, Tamperings

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("audit_rolls")]  # they share one record

TAMPERINGS = Tamperings()
caught_by = TAMPERINGS.caught_by


@pytest.fixture(scope="module")
def audited(tmp_path_factory):
    return Audited(tmp_path_factory.mktemp("rolls"), "--rolls", "--seed=1", "--minutes=1")


def patch_another_host(record, delay_s):
    """In the first roll, which halts at its canary and is never resumed."""
    patch = copy.copy(record.patch_calls[0])
    patch.host = next(host for host in record.setup.racks if host != patch.host)
    patch.asked += delay_s
    record.patch_calls.append(patch)


@caught_by("budgets_hold_across_cells")
def all_guests_are_of_one_app(record):
    for call in record.writes("POST", "vms"):
        call.body["labels"] = ["app=one"]


@caught_by("the_canary_carries_guests_before_others_are_patched")
def a_second_host_does_not_wait(record):
    patch_another_host(record, 1)


@caught_by("bad_firmware_reaches_only_the_canary")
def the_firmware_spreads(record):
    patch_another_host(record, 600)


@caught_by("harm_halts_the_roll")
def nothing_halts(record):
    for sightings in record.sightings("jobs").values():
        for _, item in sightings:
            item["halted"] = False


@caught_by("a_halted_roll_starts_nothing")
def a_host_is_patched_after_the_halt(record):
    patch_another_host(record, 600)


@caught_by("a_halted_roll_starts_nothing")
def moves_begin_after_the_halt(record):
    for sightings in record.sightings("migrations").values():
        sightings[-1][1]["started_at"] = record.calls[-1].got + 600


def test_the_promises_hold(audited):
    audited.assert_passed()


def test_every_check_is_shown_to_bite():
    assert TAMPERINGS.cover(rolls)


@pytest.mark.parametrize("name, tamper", TAMPERINGS)
def test_a_tampered_record_is_caught(audited, name, tamper):
    assert audited.catches(name, tamper)
