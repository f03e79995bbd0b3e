"""Two evacuations both pass their rehearsals, and then one has no room left for its guest.

Breaks P62: a job is refused if its guests would not fit.

Scene: each of two guests may go only to the same spare host, which holds one. The first is owed notice, so it has yet to start when the second's host is evacuated.
With `large` the cell has over 10,000 hosts times guests, since its hosts file lists many that are not up. With `control` the second guest may use another host.
"""

from fleet import main, until
from promise_scenes import CONTROL, reload, write_rules
from roll_scenes import FORM, RolledFleet

from tests.lab.fleet import credentials

SMALL_GUESTS, UNHEARD_HOSTS = 10, 1000


def check():
    notice = {"name": "gold", "selector": "name=first", "notice_s": 3600}
    fleet = RolledFleet(rules={"policies": [notice]}, host_memory_mib=32)
    fleet.start()
    only = {"host_selector": "name!=r1h1"}
    fleet.boot("first", "r0h0", 20, more=only)
    fleet.boot("second", "r0h1", 20, more=None if CONTROL else only)
    if FORM == "large":
        for index in range(SMALL_GUESTS):
            fleet.boot(f"small{index}", "r1h1", 1, accesses_per_s=5)
        with credentials.HOSTS_FILE.open("a") as hosts:
            hosts.writelines(f"new{index} r9 cell0\n" for index in range(UNHEARD_HOSTS))
        reload(fleet)
        until(lambda: fleet.call("GET", "/v1/hosts/new0")[0] == 200, "the new hosts", 60)
    first = fleet.job("evacuate", hosts=["r0h0"])
    status, answer = fleet.call("POST", "/v1/jobs", {"kind": "evacuate", "hosts": ["r0h1"]}, "two")
    assert status < 300 or (status == 422 and not CONTROL), (status, answer)
    if status < 300:
        until(lambda: fleet.get("vms/second")["host"] != "r0h1", "the second guest's move", 60)
    write_rules()
    reload(fleet)

    def lacks_room():
        return any(one.get("fits_nowhere") for one in fleet.get(first).get("waiting", []))

    until(lambda: fleet.get("vms/first")["host"] != "r0h0" or lacks_room(), "the first job", 60)
    if status < 300 and fleet.get("vms/first")["host"] == "r0h0":
        return f"both rehearsals fitted, and the first job is {fleet.story(first)}"


if __name__ == "__main__":
    main(check)
