"""What the tests of QEMU's dirty log share, whichever driver has the VM."""

import json
import threading

from tests.integration.rigs.agents import until
from tests.lab import system

WHOLE = {"mode": "HYBRID", "whole_handover_ms": 5000}
SPLIT = {"mode": "HYBRID", "whole_handover_ms": 0}
# What ferry-qemu tells QEMU to begin its log, to look at that, and to stop and hold the VM.
BEGINS, LOOKS, STOPS, HOLDS = b'"migrate"', b'"query-migrate"', b'"stop"', b'"dump-guest-memory"'


class LogScene:
    """A subclass sets `bed`, and `vm` on `bed.a`. It shows `_on_message` each command to QEMU."""

    def __init__(self):
        self._awaited, self._action, self._ended = [], None, threading.Event()
        self.on_each_message = lambda message: None

    def _on_message(self, message):
        self.on_each_message(message)
        if self._awaited and self._awaited[0] in message:
            if len(self._awaited) > 1:
                del self._awaited[0]
                return
            self._awaited.clear()
            try:
                self._action()
                self._action = None
            finally:
                self._ended.set()

    def before(self, *commands, do):
        """The last of these commands waits for `do`, the next time that they come in this order."""
        self._ended.clear()
        self._action, self._awaited = do, list(commands)

    def has_happened(self):
        until(self._ended.is_set, "that command")
        assert self._action is None

    def ask(self, command, **arguments):
        request = json.dumps({"execute": command, "arguments": arguments})
        return json.loads(self.vm.virsh("qemu-monitor-command", request))["return"]

    def settings(self):
        """All that a log changes in QEMU."""
        names = sorted(node["node-name"] for node in self.ask("query-named-block-nodes"))
        parameters = {"block-bitmap-mapping": []} | self.ask("query-migrate-parameters")
        return self.ask("query-migrate-capabilities"), parameters, names

    def log_is(self, status):
        until(lambda: self.ask("query-migrate").get("status") == status, f"a log that is {status}")

    def move_with_lasting_log(self):
        """Its handover is held from the log's start until `repeat_order()`."""
        moves = []
        self.before(BEGINS, do=lambda: until(lambda: moves, "it")[0].order(self.bed.a, wait=True))
        moves.append(self.bed.move(self.vm, **WHOLE))
        self.has_happened()
        self.log_is("active")
        return moves[0]

    def abort(self, move):
        for host in move.source, move.destination:
            move.tell(host, "ABORT")
        assert move.outcome(move.source)["result"] == "ABORTED"
        until(lambda: self.vm.state(move.destination) is None, "its destination to forget it")

    def set_the_lists_link(self, state):
        with self.bed.a.on_its_network():
            system.run("ip", "link", "set", "lo", state)
