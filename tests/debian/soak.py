"""Moves the server again and again, in both modes and through faults.

Inside run stress-ng, fio and memtester, each checking itself, and PostgreSQL with page checksums.
Outside, pgbench keeps its connections for the whole run.
"""

import collections
import random
import re
import signal
import subprocess
import time

from tests.debian.server import NAME, POSTGRES, Server, run, say
from tests.lab import system

_CHECKERS = {
    "stress-ng": "stress-ng --vm 1 --vm-bytes 160M --vm-method all --mmap 1 --mmap-bytes 16M"
    " --verify -t 30",
    "fio": "fio --name=v --filename=/var/tmp/fio --size=48M --rw=randwrite --bsrange=4k-128k"
    " --direct=1 --ioengine=libaio --iodepth=8 --verify=crc32c --verify_fatal=1 --randrepeat=0",
    "memtester": "env MEMTESTER_TEST_MASK=0x1ff memtester 24M 1",
}
_FAULTS = ["none", "cut", "long cut", "hang", "reset", "corrupt", "flap"]
_FAULTS += ["kill source", "kill destination", "kill both", "kill libvirtd"]
_KERNEL_BUGS = r"Oops|BUG: (?!soft|workqueue)|segfault|general protection|I/O error|EXT4-fs error"
_SUMS = """select (select sum(abalance) from pgbench_accounts), (select sum(bbalance) from pgbench_branches),
    (select sum(tbalance) from pgbench_tellers), sum(delta), count(*) from pgbench_history"""


def soak(image, work, moves, seed):
    server, draws = Server(image, work), random.Random(seed)
    server.boot(mib=1024)
    run(*server.postgres("pgbench", "-i", "-q", "-s", "2"))
    for name, line in _CHECKERS.items():
        once = f"{line} >/var/tmp/{name}.out 2>&1; echo {name} $$? >>/run/rounds"
        loop = f"while [ ! -e /run/enough ]; do {once}; done"
        server.ssh(f"systemd-run --nice=10 --unit=check-{name} sh -c '{loop}'")
    command = server.postgres("pgbench", "-n", "-c2", "-R20", "-T100000")
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    made = 0
    while made < moves and bench.poll() is None and _move(server, draws):
        made += 1
        time.sleep(draws.uniform(0, 2))
    checks = {f"{made} of {moves} moves ended where they should": made == moves}
    checks |= _check_inside(server, bench) | _check_disk(server, work)
    for what, held in checks.items():
        say("held  " if held else "BROKEN", what)
    return all(checks.values())


def _move(server, draws):
    mode, fault = draws.choice(["postcopy", "hybrid"]), draws.choice(_FAULTS)
    source, began = server.vm()["host"], time.time()
    destination = draws.choice([host for host in server.hosts if host != source])
    ending = server.migrate(destination, mode)
    # Two faults in three are aimed at the split, and the rest come at any time.
    aimed = draws.random() < 2 / 3
    while aimed and server.vm()["host"] == source and time.time() < began + 60:
        time.sleep(0.02)
    time.sleep(draws.uniform(0, 0.5 if aimed else 4))
    _inject(server, fault, (source, destination), draws)
    job = ending()
    # An agent that the fault kept down for 3 s has only just been started again.
    system.wait_until(lambda: server.vm()["state"] != "unknown", "its host to report", 10)
    vm = server.vm()
    say(f"{mode:8} {fault:16} {'split' if aimed else 'any':5} {time.time() - began:5.1f} s")
    if (job["state"], vm["host"], vm["state"]) != ("completed", destination, "running"):
        say(job, vm)
        return False
    listed = lambda: {
        name: shown for name, host in server.hosts.items() if (shown := host.libvirt.domains())
    }
    is_true = lambda: listed() == {destination: {NAME: "running"}}
    return system.wait_until(is_true, "virsh to show it on its new host alone", 60, 0.2)


def _inject(server, fault, pair, draws):
    """Returns once the fault is over."""
    landed = []
    if fault in ("cut", "long cut", "hang", "corrupt"):
        for_s = 35 if fault == "long cut" else draws.uniform(1, 6)
        landed = [server.fault(fault.split()[-1], pair, for_s=for_s)]
    elif fault == "flap":
        landed = [server.fault("flap", pair, for_s=5, down_s=0.4, up_s=0.3)]
    elif fault == "reset":
        landed = [server.fault("reset", pair)]
    elif fault == "kill libvirtd":
        for host in pair:
            server.hosts[host].libvirt.kill()
        time.sleep(draws.uniform(0.2, 3))
        for host in pair:
            server.hosts[host].libvirt.start()
    elif fault != "none":
        hosts = {"kill source": pair[:1], "kill destination": pair[1:], "kill both": pair}[fault]
        landed = [server.fault("crash", host, for_s=draws.uniform(0.2, 3)) for host in hosts]
    for each in landed:
        each.ended.wait()


def _check_inside(server, bench):
    bench.send_signal(signal.SIGALRM)  # as its own time limit would
    say(said := bench.communicate()[0])
    acknowledged = "".join(re.findall(r"actually processed: (\d+)", said))
    *sums, count = server.sql(_SUMS).split("|")
    server.ssh("touch /run/enough; while systemctl -q is-active 'check-*'; do sleep 1; done")
    rounds = collections.Counter(server.ssh("cat /run/rounds")[1].splitlines())
    amcheck = f"runuser -u postgres -- {POSTGRES}/pg_amcheck --install-missing --heapallindexed"
    all_passed = set(rounds) == {f"{name} 0" for name in _CHECKERS}
    kept = bench.returncode == 0 and count == acknowledged
    return {
        f"pgbench kept its connections, and all {acknowledged} transactions": kept,
        f"the books balance: {sums}": len(set(sums)) == 1,
        f"the checkers' rounds, by exit code: {dict(rounds)}": all_passed,
        "pg_amcheck": server.ssh(amcheck)[0] == 0,
        "the kernel logged no bug": not re.search(_KERNEL_BUGS, server.ssh("dmesg")[1]),
    }


def _check_disk(server, work):
    server.hosts[server.vm()["host"]].libvirt.virsh("shutdown", NAME, "--mode=agent")
    system.wait_until(lambda: server.vm()["state"] == "shut_down", "the shutdown", 300, 1)
    root = work / "root.raw"
    partition = f"driver=raw,offset={128 << 20},file.driver=qcow2,file.file.filename={server.disk}"
    run("qemu-img", "convert", "--image-opts", partition, root)
    return {
        "qemu-img check": run("qemu-img", "check", server.disk)[0] == 0,
        "e2fsck": run(system.tool("e2fsck"), "-fn", root)[0] == 0,
    }
