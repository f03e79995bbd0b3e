"""One odd entry in the run folder keeps a restarted agent from starting at all, so every split guest on the host stays blocked.

It breaks agent.md:3 ("it can be killed at any moment ... the next agent adopts them") and promise 4. The running agent
ignores the entry, so it bites at the next crash or upgrade. Machine::adopt_guests (src/programs/agent/machine.cc:131) turns any one
entry's error into an exit. HARM chooses the entry:

  stray          a plain file in guests/, such as an operator's note (ENOTDIR at guest.cc:45)
  pid, identity  that file of another guest is empty (guest.cc:51), though /proc has what it would take to restore it
  files          `rm /run/ferry/*` while the agent is down; it then blames "a version whose formats differ" (machine.cc:78)
  none           the control
"""

from fleet import *
from tests.integration.rigs.agents import Agents

HARM = os.environ.get("HARM", "stray")


def check():
    bed = Agents(link_mbit=0)
    host = bed.b
    bed.boot(8, on=host, name="bystander")
    move = bed.move(bed.boot(64, pattern="uniform", accesses_per_s=20), bandwidth_mbit=1)
    move.wait("started")
    if HARM == "stray":
        (host.run_dir / "guests/notes.txt").touch()
    elif HARM in ("pid", "identity"):
        (host.run_dir / "guests/bystander.1" / HARM).write_text("")
    elif HARM == "files":  # rm /run/ferry/*
        up = host.crash()
        for path in host.run_dir.iterdir():
            path.is_dir() or path.unlink()
        up()
    began = time.time()
    host.restart()
    starts = 1
    while time.time() < began + 12:  # as Restart=always does
        if move.lines("reconciled", since=began):
            return None
        if host.process.poll() is not None:
            host.process, starts = None, starts + 1
            host.start()
        time.sleep(0.2)
    said = [
        line for line in host.log_path.read_text().splitlines() if line.startswith("ferry-agent:")
    ]
    blocked = len(move.vm.record(host).blocked)
    return f"the agent exited {starts - 1} times in 12 s, with {blocked} vCPUs of a split guest blocked: {said[-1]}"


main(check)
