"""A leader stores one decision in several transactions, and dies between two of them. The next leader takes the first part for all of it.

A transaction holds 127 records, and a job's record comes after those of its hosts and guests. The store's answers are delayed,
and the controller is killed as soon as the first transaction is in the store.

loss:  a host with many guests loses power while an evacuation waits for them. The guests are stored as lost and as counted by the
       job, but the job's count is not. It ends with too few losses, or as `completed` with none.
roll:  an urgent evacuation of many hosts takes one from a roll. That host's record names a job which was never stored. The roll
       completes without patching it, and does not name it.

With `control` as a further argument, the controller is killed when the whole write is in the store.

Breaks P60, P88 and P40 (loss), and P72 and P104 (roll).
Cause: io/store/cell_records.cc, apply(), is not atomic, and Reconciler::load() does not mend what a part of a write leaves.
"""

import queue
import socket

from promise_scenes import *

GUESTS, SILENT_HOSTS, PROXY_PORT = 125, 200, 2479


class SlowAnswers:
    """Stands between a controller and its store."""

    def __init__(self, controller):
        self.delay_s, self.name, self.address = 0, controller.name, controller.place.address
        with system.inside(self.name):
            self.listener = socket.create_server((self.address, PROXY_PORT))
        controller.flags["store"] = f"{self.address}:{PROXY_PORT}"
        in_background(self.accept)

    def accept(self):
        while True:
            client = self.listener.accept()[0]
            try:
                with system.inside(self.name):
                    store = socket.create_connection((self.address, 2379))
            except OSError:
                client.close()
                continue
            for source, sink, is_answer in ((client, store, False), (store, client, True)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.Queue()
                in_background(self.read, source, chunks, is_answer)
                in_background(self.write, sink, chunks)

    def read(self, source, chunks, is_answer):
        data = True
        while data:
            try:
                data = source.recv(1 << 20)
            except OSError:
                data = b""
            chunks.put((time.monotonic() + self.delay_s * is_answer, data))

    def write(self, sink, chunks):
        try:
            while (chunk := chunks.get())[1]:
                time.sleep(max(0, chunk[0] - time.monotonic()))
                sink.sendall(chunk[1])
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def revisions(fleet):
    """When each of the cell's records was last written."""
    prefix = f"ferry/cells/{fleet.topology.first_cell}/records/"
    encode = lambda text: base64.b64encode(text.encode()).decode()
    found = fleet.etcd(
        "kv/range", key=encode(prefix), range_end=encode(prefix + "~"), keys_only=True
    )
    return {
        base64.b64decode(one["key"]).decode()[len(prefix) :]: one["mod_revision"]
        for one in found["kvs"]
    }


def crash_in_mid_write(fleet, proxy, cause, first):
    """Kills the controller once a record whose key begins with `first` has changed, and starts it again."""
    proxy.delay_s = 0.25
    time.sleep(1)
    before = revisions(fleet)
    in_background(cause)
    changed = lambda: [key for key, at in revisions(fleet).items() if before.get(key) != at]
    until(lambda: any(key.startswith(first) for key in changed()), "the write", 30, 0.01)
    time.sleep(3 * CONTROL)
    crash = fleet.fault("crash", "c0")
    time.sleep(0.5)
    say(
        "stored:",
        {
            kind: sum(k.startswith(kind) for k in changed())
            for kind in ("notes", "host", "vm", "job")
        },
    )
    proxy.delay_s = 0
    crash.end()


def loss():
    fleet = Fleet(host_memory_mib=1024)
    proxy = SlowAnswers(fleet.controllers["c0"])
    fleet.start()
    for number in range(GUESTS):
        fleet.post(
            "vms", id=f"vm{number}", host="r0h0", memory_mib=2, workload={"accesses_per_s": 1}
        )
    states = lambda: [vm["state"] for vm in fleet.get("vms?limit=1000")["items"]]
    until(lambda: states().count("running") == GUESTS, "the guests", 60)
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"], not_before=time.time() + 3600)["id"]
    crash_in_mid_write(fleet, proxy, lambda: fleet.reboot("r0h0"), "vm/")
    until(lambda: states().count("lost") == GUESTS, "the losses", 60)
    end = until(
        lambda: (view := fleet.get(f"jobs/{job}"))["state"] in ENDED and view, "the end", 60
    )
    if end["vms"]["lost"] != GUESTS or end["state"] != "failed":
        return f"{GUESTS} guests were lost while they waited for an evacuation, which is {end['state']} and counts {end['vms']['lost']} lost"


def roll():
    patched = sandbox.ROOT / "patched"
    fleet = Fleet(flags={"patch-command": shell_script("patch", f"echo $1 >>{patched}")})
    proxy = SlowAnswers(fleet.controllers["c0"])
    with open(credentials.HOSTS_FILE, "a") as file:
        file.writelines(f"r9h{n} r9 {fleet.topology.first_cell}\n" for n in range(SILENT_HOSTS))
    fleet.start()
    job = fleet.post(
        "jobs",
        kind="rolling",
        hosts=["r0"],
        canary_hosts=0,
        soak_s=0,
        not_before=time.time() + 3600,
    )["id"]
    urgent = {"kind": "evacuate", "hosts": ["r0h0", "r9"], "urgent": True, "must_fit": False}
    crash_in_mid_write(fleet, proxy, lambda: fleet.call("POST", "/v1/jobs", urgent), "host/r0h0")
    fleet.post(f"jobs/{job}/change", not_before=time.time())
    end = until(
        lambda: (view := fleet.get(f"jobs/{job}"))["state"] in ENDED and view, "the end", 60
    )
    named = "r0h0" in end.get("reason", "") + str(end.get("failures", ""))
    if end["state"] == "completed" and not named and "r0h0" not in patched.read_text():
        return f"a roll of r0 completed without patching or naming r0h0, which is {fleet.get('hosts/r0h0')['state']}"


main(roll if "roll" in sys.argv else loss)
