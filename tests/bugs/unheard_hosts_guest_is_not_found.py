"""After the store is lost, a running guest whose host is cut off gets 404, as if it were known not to exist.

Its host is shown as unreachable, with the remark that its guests are not known.
"""

from fleet import *


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("vm", "r1h0")
    fleet.fault("cut", "r1h0")
    fleet.fault("power_off", "c0", disk="empty").end()
    until(lambda: fleet.call("GET", "/v1/hosts")[1].get("items"), "a new leader", 60)
    if within(5, lambda: fleet.call("GET", "/v1/vms/vm")[0] == 404):
        return f"r1h0 is unheard and runs {fleet.processes_on('r1h0')}, and that guest gets 404"


main(check)
