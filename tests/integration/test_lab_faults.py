"""The lab's links and faults do what the scenario format says, seen through plain sockets."""

import os
import socket
import threading

import pytest

from tests.lab import system
from tests.integration.rigs.plain_sockets import arrives, connect, mbit_between, on_testbed, reaches


def test_links_and_uplinks_are_capped_and_slowed():
    def check(bed):
        assert 100 < mbit_between(bed, "r0h0", "r0h1") < 400
        assert 25 < mbit_between(bed, "r0h0", "r1h0") < 100
        slow = bed.fault("slow", "r0", mbit=20)
        assert mbit_between(bed, "r1h1", "r0h1") < 20
        slow.end()
        assert mbit_between(bed, "r1h1", "r0h1") > 25

    on_testbed(check, host_link_mbit=400, rack_uplink_mbit=100)


def test_a_link_that_is_slowed_with_a_full_queue_still_carries_packets():
    def check(bed):
        threading.Timer(0.5, bed.fault, ["slow", "r0"], {"mbit": 20}).start()
        mbit_between(bed, "r0h0", "r1h0")
        assert mbit_between(bed, "r0h1", "r1h1") > 2

    on_testbed(check, host_link_mbit=1000, rack_uplink_mbit=100, queue_ms=50)


def test_a_full_queue_drops_without_telling_the_sender():
    def check(bed):
        assert reaches(bed, "r0h0", "r0h1")
        with system.inside("r0h0"), socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.setblocking(False)
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
            for _ in range(5000):
                sender.sendto(bytes(1400), (bed.hosts["r0h1"].place.address, 9))
        assert bed.network.bytes_sent()["r0h0"] < 1400 * 2500

    on_testbed(check, host_link_mbit=10, queue_ms=50)


def test_cuts_have_a_direction_and_add_up():
    def check(bed):
        inward = bed.fault("cut", "r0h0", one_way="in")
        assert reaches(bed, "r0h0", "r1h0") and not reaches(bed, "r1h0", "r0h0")
        uplink = bed.fault("cut", "r0")
        inward.end()
        assert reaches(bed, "r0h1", "r0h0") and not reaches(bed, "r1h0", "r0h0")
        uplink.end()
        bed.fault("cut", ("r0h0", "r1h0"))
        assert reaches(bed, "r0h0", "r1h1") and not reaches(bed, "r0h0", "r1h0")

    on_testbed(check)


@pytest.mark.parametrize("target", ["r0", "r1h0", ("r0h0", "r1h0")])
def test_a_black_hole_drops_large_segments_however_they_are_batched(target):
    def check(bed):
        large, large_end = connect(bed, "r0h0", "r1h0")
        hole = bed.fault("black_hole", target, mtu=1000)
        large.sendall(bytes(10 * 1448))
        assert arrives(large_end, 0.3) is None
        for near, far in (("r0h0", "r1h0"), ("r1h0", "r0h0")):
            assert reaches(bed, near, far, size=1000 - 28)
            assert not reaches(bed, near, far, size=1001 - 28)
            assert mbit_between(bed, near, far, seconds=0.2, segment_bytes=900) > 10
        assert reaches(bed, "r0h0", "r0h1", size=1400)
        hole.end()
        assert reaches(bed, "r0h0", "r1h0", size=1400)

    on_testbed(check, host_link_mbit=1000)


def test_a_switch_reboot_stops_even_arp():
    def check(bed):
        bed.fault("switch_reboot", "r0")
        assert not reaches(bed, "r0h0", "r0h1") and not reaches(bed, "r1h0", "r0h1")
        assert reaches(bed, "r1h0", "r1h1")
        with system.inside("r0h1"):
            assert "lladdr" not in system.run("ip", "neighbour")

    on_testbed(check)


@pytest.mark.parametrize("target", ["r0", "r1h0", ("r0h0", "r1h0")])
def test_a_hang_holds_old_streams_and_delivers_them_at_its_end(target):
    def check(bed):
        sender, receiver = connect(bed, "r0h0", "r1h0")
        hang = bed.fault("hang", target)
        sender.sendall(b"held")
        fresh_sender, fresh_receiver = connect(bed, "r0h0", "r1h0")
        fresh_sender.sendall(b"new")
        assert arrives(fresh_receiver, 1) == b"new"
        assert arrives(receiver, 2) is None
        bed.hosts["r0h0"].reset_connections()  # so that no retransmission can be what arrives
        hang.end()
        assert arrives(receiver, 0.5) == b"held"

    on_testbed(check)


def test_corruption_gets_past_tcp():
    def check(bed):
        sender, receiver = connect(bed, "r0h0", "r1h0")
        bed.fault("corrupt", "r0h0")
        sent = os.urandom(4 << 20)
        threading.Thread(target=sender.sendall, args=[sent], daemon=True).start()
        received = receiver.makefile("rb").read(len(sent))
        assert len(received) == len(sent) and received != sent

    on_testbed(check)


def test_a_reset_ends_both_sides():
    def check(bed):
        ends = connect(bed, "r0h0", "r1h0")
        bed.fault("reset", "r0h0")
        for end in ends:
            with pytest.raises(ConnectionError):
                arrives(end, 1)

    on_testbed(check)


def test_power_off_kills_without_a_packet_and_wipes_the_run_folder():
    def check(bed):
        host = bed.hosts["r0h0"]
        host.command = lambda: ["sleep", "60"]
        _, far_end = connect(bed, "r0h0", "r1h0")
        host.data_dir.joinpath("early").touch()
        host.remember_disk()
        host.data_dir.joinpath("late").touch()
        host.run_dir.joinpath("incarnation").touch()
        other = host.spawn(["sleep", "60"], host.log_path)
        off = bed.fault("power_off", "r0h0", disk="old")
        assert other.wait(1) == -9
        off.end()
        assert arrives(far_end, 1) is None
        assert os.listdir(host.run_dir) == [] and os.listdir(host.data_dir) == ["early"]
        assert host.process.poll() is None and reaches(bed, "r1h0", "r0h0")

    on_testbed(check)
