"""What the reproducers about many changes at once share."""

import subprocess

from fleet import until
from tests.integration.rigs.control_plane import ControlPlane
from tests.integration.rigs.programs import ferry
from tests.lab import sandbox, system


class Plane(ControlPlane):
    """Three controllers, and cells of two hollow hosts with room for any number of guests."""

    def __init__(self, cells, programs=None):
        """`programs` has the folder of them, for each controller of another release."""
        system.run("ip", "link", "set", "lo", "up")
        self.programs = programs or {}
        places = {f"{cell}h{n}": (f"{cell}r0", cell) for cell in cells for n in (0, 1)}
        super().__init__(sandbox.ROOT, places)
        token = ferry("keys", "token", self.folder, "operator", "--role", "operator")
        (self.folder / "operator.token").write_text(token.stdout)
        self.__enter__()  # the sandbox ends every process
        for cell in cells:
            self.spawn(
                *(cell, "ferry-hollow-hosts", "--cell", cell, "--hosts", 2, "--guests", 0),
                *("--certificates", self.folder / "hosts", "--controllers", self.fleet_ports),
                *("--host-gib", 8192),
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
            )
        self.wait_until_whole()

    def spawn(self, name, program, *arguments, **options):
        program = self.programs[name] / program if name in self.programs else program
        super().spawn(name, program, *arguments, **options)

    def wait_until_whole(self):
        def is_whole():
            status = self.client().get("/v1/status")
            return (
                len(status["controllers"]) == len(self.addresses)
                and all(cell["available"] for cell in status["cells"])
                and status["hosts"].get("in_service") == len(self.hosts)
            )

        until(is_whole, "every controller, cell and host", 90)
