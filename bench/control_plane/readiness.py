"""Times `ferry readiness` and an enrolment's dry run, for hollow hosts whose VMs are not enrolled yet.

Three domains in ten have an obstacle (hollow_domains.h), and each report must name exactly those.
"""

import argparse
import json
import resource
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

from bench.control_plane import run
from tests.integration.rigs.control_plane import API_PORT
from tests.integration.rigs.programs import ferry, wait_until

REASONS = {"0": "enrolment_refused", "1": "storage_not_shared", "2": "no_host_can_run"}


class Readiness(run.Bench):
    def __init__(self, options: argparse.Namespace, folder: Path):
        super().__init__(options, folder)
        self.domains_in_cell = self.guests // len(self.cells)
        self.guests = 0
        self.plane.flags.remove("--default-mode=postcopy")
        self.domains = [f"{c}domain{n}" for c in self.cells for n in range(self.domains_in_cell)]

    def start(self) -> None:
        def all_have_told() -> bool:
            return all(host.get("unknown_domains") for host in self.api.items("/v1/hosts"))

        self.plane.store.wait_until_whole()
        self.start_hosts("--domains", self.domains_in_cell)
        self.wait_until_known(self.api)
        wait_until(all_have_told, "every host has listed its domains")

    def ask(self, token: str, *words: str) -> tuple[float, Any]:
        """Both commands exit with 1, since some domain is refused."""
        folder = self.plane.folder
        access = "--ca-file", folder / "ca.pem", "--token-file", folder / f"{token}.token"
        controller = "--controller", f"{self.plane.addresses['c0']}:{API_PORT}"
        began = time.monotonic()
        done = ferry(*access, *controller, "--output", "json", *words, code=1)
        return run.seconds_since(began), json.loads(done.stdout)

    def report(self) -> float:
        seconds, hosts = self.ask("read-only", "readiness")
        findings = [one for host in hosts for one in host["readiness"]["findings"]]
        found = Counter((one["vm"], one["reason"]) for one in findings if one.get("vm"))
        assert found == Counter((d, REASONS[d[-1]]) for d in self.domains if d[-1] in REASONS)
        return seconds

    def dry_run_of_enrolment(self) -> float:
        seconds, rows = self.ask("admin", "enrol", "all", "--dry-run")
        found = Counter((row["domain"], "error" in row) for row in rows)
        assert found == Counter((domain, domain[-1] == "0") for domain in self.domains)
        return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    run.add_options(parser)
    options = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory(prefix="ferry-bench-") as folder:
        bench = Readiness(options, Path(folder))
        with bench.plane:
            bench.start()
            figures = {
                "idle": bench.cost_during(lambda: time.sleep(5)),
                "report_s": [bench.report() for _ in range(3)],
                "enrolment_dry_run_s": [bench.dry_run_of_enrolment() for _ in range(3)],
                "controller_peak_mib": bench.note_memory(),
            }
    print(json.dumps(figures))
    if options.report:
        options.report.write_text(json.dumps(figures, indent=1) + "\n")


if __name__ == "__main__":
    main()
