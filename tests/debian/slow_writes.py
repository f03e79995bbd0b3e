"""Moves the server while it writes to storage that takes 50 MB/s, and times a client's longest wait."""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.debian.server import ADDRESS, Server, say
from tests.lab.linux import slow_storage
from tests.lab.linux.client import connect
from tests.lab.linux.domain import disk_xml

_PORT = 7777
_ECHO = (
    f"$c = IO::Socket::INET->new(LocalPort => {_PORT}, Listen => 1)->accept; print $c $_ while <$c>"
)
_WRITER = "fio --name=w --filename=/mnt/big --size=600M --rw=write --bs=1M --direct=1 --time_based"


def slow_writes(image, work, moves, _seed):
    disk = slow_storage.mount(work / "slow", mib=768)
    server = Server(image, work)
    server.boot(mib=512, devices=disk_xml(disk))
    server.ssh("mkfs.ext4 -q /dev/vda && mount /dev/vda /mnt && sync")
    server.ssh(f"echo '{_ECHO}' >/run/echo; systemd-run perl -MIO::Socket /run/echo; sleep 5")
    echo = connect(ADDRESS, _PORT)

    def longest_wait_s(done):
        longest = 0
        while not done():
            sent = time.time()
            echo.sendall(b"x\n")
            echo.recv(2)
            longest = max(longest, time.time() - sent)
            time.sleep(0.02)
        return longest

    completed = []
    for mb_per_s in (0, 20, 40):
        server.ssh("systemctl stop writer; sync")
        if mb_per_s:
            server.ssh(f"systemd-run --collect -u writer {_WRITER} --runtime=1h --rate={mb_per_s}m")
        for mode in ("postcopy", "hybrid") * (moves // 2):
            time.sleep(8)
            destination = next(host for host in server.hosts if host != server.vm()["host"])
            with ThreadPoolExecutor() as pool:
                job = pool.submit(server.migrate(destination, mode))
                waited_s = longest_wait_s(job.done)
            completed.append(job.result()["state"] == "completed")
            stall_s = job.result()["stall_s"]
            say(f"{mb_per_s:2} MB/s, {mode}: waited {waited_s:.2f} s; reported {stall_s:.2f} s")
    return all(completed)
