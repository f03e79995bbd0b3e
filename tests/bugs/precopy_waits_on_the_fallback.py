"""After a few outages of the main network, a pre-copy takes over 10 s to resume.

It flees to the fallback network, where it may copy nothing. Each return then doubled the time for
which the main network had to be steady before the next one: 2, 4, 8, 16 and 32 s.
"""

from fleet import *
from tests.integration.rigs.agents import Agents, until

OUTAGES = 4


def check():
    bed = Agents(link_mbit=1000, fallback_mbit=1000)
    vm = bed.boot(64, vcpus=1, pattern="uniform", accesses_per_s=10)
    second = vm.host.flags["fallback-listen"]
    move = bed.move(vm, mode=MODE.upper(), bandwidth_mbit=1, source_fallback_address=second)
    move.wait("flowing")
    for outage in range(1, OUTAGES + 1):
        began = time.time()
        cut = bed.fault("cut", move.path)
        until(lambda: move.lines("switched", network="fallback", since=began), "the fallback")
        healed = time.time()
        cut.end()
        flowing = until(lambda: move.lines("flowing", since=healed), "a page")
        took = flowing[0]["time"] - healed
        if took > 10:
            return f"after outage {outage}, the pre-copy resumed after {took:.1f} s"
        print(f"resumed after {took:.1f} s", file=sys.stderr)


main(check)
