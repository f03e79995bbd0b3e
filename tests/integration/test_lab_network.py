"""The lab's delay, priorities, cross traffic and management network, seen through plain sockets."""

import json
import socket
import time

import pytest

from tests.lab import sandbox, system
from tests.lab.fleet.testbed import Testbed
from tests.lab.network.cross_traffic import CrossTraffic
from tests.lab.plan import Plan
from tests.lab.plan.topology import FALLBACK, MAIN
from tests.integration.rigs.plain_sockets import arrives, connect, mbit_between, on_testbed, reaches

pytestmark = pytest.mark.parallel

DSCP_EF = 0xB8
TWO_NETWORKS = {"host_link_mbit": 400, "fallback_mbit": 100, "fallback_uplink_mbit": 20}


def datagram_ends(bed, *hosts):
    ends = []
    for host in hosts:
        with system.inside(host):
            ends.append(socket.socket(type=socket.SOCK_DGRAM))
        ends[-1].bind((bed.hosts[host].place.address, 7))
    for end, peer in (ends, ends[::-1]):
        end.connect(peer.getsockname())
    return ends


def round_trips_ms(ends, count):
    times = []
    for end in ends:
        if end.type == socket.SOCK_STREAM:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in range(count):
        began = time.monotonic()
        for sender, receiver in (ends, ends[::-1]):
            sender.sendall(b"x")
            assert arrives(receiver, 5)
        times.append(1000 * (time.monotonic() - began))
    return sorted(times)


def networks_between(bed, near, far):
    return [network for network in (MAIN, FALLBACK) if reaches(bed, near, far, network=network)]


@pytest.mark.parametrize("far, network", [("r0h1", MAIN), ("r1h0", MAIN), ("r1h0", FALLBACK)])
def test_any_two_hosts_have_the_same_round_trip(far, network):
    def check(bed):
        assert 20 <= round_trips_ms(connect(bed, "r0h0", far, network=network), 20)[0] < 25
        assert mbit_between(bed, "r0h0", far, network=network) > 5

    on_testbed(check, round_trip_us=20_000, **TWO_NETWORKS)


def test_jitter_varies_the_delay_and_keeps_the_order():
    def check(bed):
        # Not TCP: its ACKs draw delays too, and the data behind an ACK must wait for it.
        times = round_trips_ms(datagram_ends(bed, "r0h0", "r1h0"), 60)
        assert times[0] < 10 < times[30]
        address = (bed.hosts["r1h0"].place.address, 9)
        with system.inside("r1h0"):
            receiver = socket.socket(type=socket.SOCK_DGRAM)
        receiver.bind(address)
        sent = [bytes([number]) for number in range(100)]
        with system.inside("r0h0"), socket.socket(type=socket.SOCK_DGRAM) as sender:
            for datagram in sent:
                sender.sendto(datagram, address)
        assert [arrives(receiver, 5) for _ in sent] == sent

    on_testbed(check, jitter_us=20_000)


@pytest.mark.parametrize("priorities", [False, True])
@pytest.mark.parametrize("slowed", [False, True])
def test_marked_packets_pass_a_queue_only_where_links_have_priorities(priorities, slowed):
    def check(bed):
        if slowed:
            bed.fault("slow", "r0", mbit=5)
        marked = connect(bed, "r0h0", "r1h0")
        for end in marked:
            end.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, DSCP_EF)
        assert reaches(bed, "r0h1", "r1h1")
        with system.inside("r0h1"), socket.socket(type=socket.SOCK_DGRAM) as sender:
            for _ in range(2000 if not slowed else 1000):
                sender.sendto(bytes(1400), (bed.hosts["r1h1"].place.address, 9))
        # What is queued takes over 2 s to leave.
        assert (round_trips_ms(marked, 1)[0] < 500) == priorities

    on_testbed(check, rack_uplink_mbit=10, queue_ms=3000, priorities=priorities)


def test_links_with_priorities_keep_their_caps():
    def check(bed):
        assert 100 < mbit_between(bed, "r0h0", "r0h1") < 400
        assert 25 < mbit_between(bed, "r0h0", "r1h0") < 100
        slow = bed.fault("slow", "r0", mbit=20)
        assert 2 < mbit_between(bed, "r1h1", "r0h1") < 20
        slow.end()
        assert mbit_between(bed, "r1h1", "r0h1") > 25

    on_testbed(check, host_link_mbit=400, rack_uplink_mbit=100, priorities=True)


def test_cross_traffic_comes_in_bursts_and_outlives_a_reset():
    entry = {"from": "r0h0", "to": "r1h0", "flows": 2, "on_s": 0.3, "off_s": 0.3}
    fleet = {"racks": 2, "hosts_per_rack": 2, "host_memory_mib": 64, "rack_uplink_mbit": 400}
    document = {
        "fleet": fleet | {"cross_traffic": [entry]},
        "guests": [],
        "job": {"kind": "evacuate", "hosts": ["r0"]},
    }

    def check():
        bed = Testbed(Plan(document).scenario.fleet)
        bed.records.folder.joinpath("scenario.json").write_text(json.dumps(document))
        tenants = CrossTraffic(bed.records)
        time.sleep(0.2)
        bed.fault("reset", "r0h0")
        began, before = time.time(), bed.network.bytes_sent()["r0h0"]
        time.sleep(2.4)
        mbit = (bed.network.bytes_sent()["r0h0"] - before) * 8e-6 / (time.time() - began)
        assert 50 < mbit < 300
        mbit_between(bed, "r0h1", "r1h1")  # on the lanes' port
        tenants.stop()
        lines = bed.records.read("cross_traffic")
        assert any(line["bytes"] for line in lines if line["since"] > began)
        assert {(a, b) for line in lines for a, b, _ in line["lanes"]} == {("r0h1", "r1h1")}

    sandbox.run(check)


def test_the_management_network_has_its_own_caps():
    def check(bed):
        assert 25 < mbit_between(bed, "r0h0", "r0h1", network=FALLBACK) < 100
        assert 5 < mbit_between(bed, "r0h0", "r1h0", network=FALLBACK) < 20
        assert bed.network.bytes_sent([MAIN])["r0h0"] == 0 < bed.network.bytes_sent()["r0h0"]
        bed.fault("slow", "r1h0", mbit=10, network=FALLBACK)
        assert mbit_between(bed, "r1h1", "r1h0", network=FALLBACK) < 10
        assert mbit_between(bed, "r1h1", "r1h0") > 100

    on_testbed(check, **TWO_NETWORKS)


@pytest.mark.parametrize("do", ["cut", "switch_reboot"])
@pytest.mark.parametrize("hit, left", [(None, [FALLBACK]), (FALLBACK, [MAIN]), ("both", [])])
def test_a_fault_hits_the_network_that_it_names(do, hit, left):
    def check(bed):
        assert networks_between(bed, "r0h0", "r1h0") == [MAIN, FALLBACK]
        fault = bed.fault(do, "r0", network=hit)
        assert networks_between(bed, "r0h0", "r1h0") == left
        fault.end()
        assert networks_between(bed, "r1h0", "r0h0") == [MAIN, FALLBACK]

    on_testbed(check, **TWO_NETWORKS)


@pytest.mark.parametrize("target", ["r0", ("r0h0", "r1h0")])
@pytest.mark.parametrize("hit, left", [(MAIN, FALLBACK), (FALLBACK, MAIN)])
def test_a_hang_and_a_reset_spare_the_other_networks_streams(target, hit, left):
    def check(bed):
        ends = {network: connect(bed, "r0h0", "r1h0", network=network) for network in (hit, left)}
        hang = bed.fault("hang", target, network=hit)
        for sender, _ in ends.values():
            sender.sendall(b"x")
        assert arrives(ends[left][1], 2) and not arrives(ends[hit][1], 0.3)
        hang.end()
        assert arrives(ends[hit][1], 2)
        bed.fault("reset", target, network=hit)
        assert round_trips_ms(ends[left], 1)
        with pytest.raises(ConnectionError):
            arrives(ends[hit][1], 1)

    on_testbed(check, **TWO_NETWORKS)


def test_a_host_with_no_power_is_on_neither_network():
    def check(bed):
        assert networks_between(bed, "r1h0", "r0h0") == [MAIN, FALLBACK]
        bed.fault("power_off", "r0h0")
        assert networks_between(bed, "r1h0", "r0h0") == []

    on_testbed(check, **TWO_NETWORKS)
