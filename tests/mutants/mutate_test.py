import pytest

from tests.mutants.bugs import BUGS
from tests.mutants.mutate import mutate


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_the_code_still_has_a_place_for_the_bug(bug):
    assert mutate(bug)
