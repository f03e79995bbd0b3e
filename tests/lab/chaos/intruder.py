"""A host with a valid key and a read-only token, which lies about other hosts' guests throughout."""

from tests.lab.fleet import credentials
from tests.lab.fleet.liar import Liar

NAME = "intruder"
_CONNECTION_S = 2
_VICTIMS = 16


class Intruder:
    def __init__(self, deployment, draws):
        credentials.certify_hosts([NAME])  # it is not in the hosts file, so it is sent no guest
        self._deployment = deployment
        self._draws = draws
        self._cell = deployment.topology.first_cell
        self._liar = Liar(NAME, NAME, self._cell)

    def step(self):
        before = self._liar.reports_heeded
        for controller in self._deployment.controllers.values():
            self._liar.report(controller, self._claims, _CONNECTION_S)
        self._deployment.records.add("lies", reports=self._liar.reports_heeded - before)

    def _claims(self):
        """Lies only about guests that this leader has seen run. For any other guest, the leader
        can't tell a false claim from a move that its store has forgotten.
        """
        running = self._deployment.api.items("/v1/vms", f"&state=running&cell={self._cell}") or []
        for vm in self._draws.sample(running, min(_VICTIMS, len(running))):
            spec = {"vm": vm["uid"], "name": vm["id"]}
            yield self._liar.claim(self._draws, spec, vm["generation"], vm["host"])
