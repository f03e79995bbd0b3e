"""In a fleet that 0.2 set up, `ferry keys rotate switch` said that every member of the store lags, though none did.

The members are called at the addresses in store/NAME/url, and 0.2 wrote no such file. The scene removes it.
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks=1, controllers=1)
    member = fleet.controllers["c0"]
    keys = credentials.tls_dir("store", "c0")
    (keys / "url").unlink()
    fleet.start()
    rotate = lambda step: fleet.ferry(f"keys rotate {credentials.FOLDER} {step}")
    assert rotate("trust").returncode == 0
    until(lambda: member.store_status() == "whole", "the member to vote", 120)
    member.stop_store()
    member.boot()
    until(lambda: member.store_status() == "whole", "the member to vote again", 120)
    reload_controllers(fleet)

    said = " ".join(rotate("switch").text.split())
    if f"ferry init {credentials.FOLDER} --store c0=ADDRESS" not in said:
        return f"the member had taken the step 'trust', yet: {said}"
    certificate = (keys / "cert.pem").read_text()
    told = fleet.ferry(f"init {credentials.FOLDER} --store c0={member.place.address}")
    if told.returncode != 0 or (keys / "cert.pem").read_text() != certificate:
        return f"the advice failed, or replaced a certificate: {told.text.strip()}"
    if not within(120, lambda: rotate("switch").returncode == 0):
        return "the advice was followed, yet: " + rotate("switch").text.strip()


main(check)
