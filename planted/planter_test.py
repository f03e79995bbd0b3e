import pytest

from planted.bugs import BUGS
from planted.planter import plant


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_the_code_still_has_a_place_for_the_bug(bug):
    assert plant(bug)
