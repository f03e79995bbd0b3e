"""One odd entry in the run folder keeps a restarted agent from starting at all, so every split guest on the host stays blocked.

It breaks agent.md:3 ("it can be killed at any moment ... the next agent adopts them") and promise 4. The running agent
ignores the entry, so it bites at the next crash or upgrade. Machine::adopt_guests (src/programs/agent/machine.cc:131) turns any one
entry's error into an exit. HARM chooses the entry:

  stray          a plain file in guests/, such as an operator's note (ENOTDIR at guest.cc:45)
  pid, identity  that file of another guest is empty (guest.cc:51), though /proc has what it would take to restore it
  files          `rm /run/ferry/*` while the agent is down; it then blames "a version whose formats differ" (machine.cc:78)
  copy           a copy of another guest's folder, which has that guest's tombstone, and a link to that folder
  pipes          named pipes in place of another guest's files, and among the outcomes
  state          the files `host` and `format` hold rubbish
  none           the control
"""

from fleet import *
from tests.integration.rigs.agents import Agents

HARM = os.environ.get("HARM", "stray")


def check():
    bed = Agents(link_mbit=0)
    host = bed.b
    bystander = bed.boot(8, on=host, name="bystander")
    vm = bed.boot(64, pattern="uniform", accesses_per_s=20)
    move = bed.move(vm, bandwidth_mbit=1)
    move.wait("started")
    incarnation, folder = host.ask()["incarnation"], host.run_dir / "guests/bystander.1"
    up = host.crash()  # a running agent would put some of this right
    if HARM == "stray":
        (host.run_dir / "guests/notes.txt").touch()
    elif HARM in ("pid", "identity"):
        (folder / HARM).write_text("")
    elif HARM == "files":  # rm /run/ferry/*
        for path in host.run_dir.iterdir():
            path.is_dir() or path.unlink()
    elif HARM == "copy":
        subprocess.run(["cp", "-a", folder, folder.with_name("bystander.1.2")], check=True)
        folder.with_name("link.1").symlink_to(folder)
    elif HARM == "pipes":
        (host.run_dir / "outcomes").mkdir(exist_ok=True)
        os.mkfifo(host.run_dir / "outcomes/pipe")
        for name in ("pid", "identity", "socket", "tombstone"):
            (folder / name).unlink()
            os.mkfifo(folder / name)
    elif HARM == "state":
        for name in ("host", "format"):
            (host.run_dir / name).write_text("rubbish")
    began = time.time()
    up()
    starts = 1
    while time.time() < began + 12:  # as Restart=always does
        if move.lines("reconciled", since=began):
            until(lambda: bystander.state(host) != "BOOTING", "the bystander's adoption")
            report = host.ask()
            if report["outcomes"] or report["incarnation"] != incarnation:
                return f"the agent has started, but reports a reboot or {report['outcomes']}"
            return bystander.verify()
        if host.process.poll() is not None:
            host.process, starts = None, starts + 1
            host.start()
        time.sleep(0.2)
    said = [
        line for line in host.log_path.read_text().splitlines() if line.startswith("ferry-agent:")
    ]
    blocked = len(move.vm.record(host).blocked)
    return f"the agent exited {starts - 1} times in 12 s, with {blocked} vCPUs of a split guest blocked: {said[-1:]}"


main(check)
