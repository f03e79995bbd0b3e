"""A fleet's own default mode, and a dry run that forecasts both."""

import pytest

from tests.integration.rigs.small_fleet import CheckedClient, create_guests, small_fleet, verify


@pytest.mark.parametrize("setting", [None, "postcopy"])
def test_a_job_takes_the_fleets_mode_unless_it_names_its_own(setting):
    with small_fleet(mode=setting) as plane:
        api = plane.client(kind=CheckedClient)
        create_guests(api, ["a0h0"], each=1)
        vm = api.items("/v1/vms")[0]["id"]
        job = {"kind": "migrate", "vm": vm}

        plan = api.insist("POST", "/v1/jobs", job | {"dry_run": True, "bandwidth_mbit": 400})
        postcopy, hybrid = plan["forecasts"]
        assert postcopy["mode"] == "postcopy" and postcopy["bytes_sent"] == plan["bytes_total"]
        assert hybrid["bytes_sent"] > postcopy["bytes_sent"]
        assert hybrid["mean_split_s"] < postcopy["mean_split_s"]

        other = "hybrid" if setting else "postcopy"
        for asked, mode in (({}, setting or "hybrid"), ({"mode": other}, other)):
            made = api.insist("POST", "/v1/jobs", job | asked)
            api.wait_for_job(made)
            (migration,) = api.items("/v1/migrations", f"job={made['id']}")
            assert migration["mode"] == mode
        verify(api, vm)
