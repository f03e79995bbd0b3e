"""The metrics and the alert rules, judged by Prometheus's own tools."""

import contextlib
import json
import re
import subprocess
import urllib.parse
import urllib.request

from tests.lab import sandbox
from tests.lab.plan.topology import METRICS_PORT
from tests.integration.rigs.cli_fleet import create, in_background, migrations_in, on_fleet
from tests.integration.rigs.programs import ROOT, ferry, wait_until

RULES = ROOT / "deploy/prometheus"
PROMETHEUS = "127.0.0.1:9090"  # the sandbox's own loopback


def promtool(*arguments, **options):
    done = subprocess.run(["promtool", *arguments], capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr


def get(url) -> str:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=5) as page:
        return page.read().decode()


def query(expression) -> list[float]:
    with contextlib.suppress(OSError):
        found = get(f"http://{PROMETHEUS}/api/v1/query?query={urllib.parse.quote(expression)}")
        return [float(series["value"][1]) for series in json.loads(found)["data"]["result"]]
    return []


def start_prometheus(targets):
    config = {
        "global": {"scrape_interval": "500ms", "evaluation_interval": "500ms"},
        "rule_files": [str(RULES / "alerts.yml")],
        "scrape_configs": [
            {"job_name": job, "static_configs": [{"targets": addresses}]}
            for job, addresses in targets.items()
        ],
    }
    (sandbox.ROOT / "prometheus.yml").write_text(json.dumps(config))
    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=series", "--log.level=warn"]
    subprocess.Popen(["prometheus", *flags, f"--web.listen-address={PROMETHEUS}"], cwd=sandbox.ROOT)


def test_the_rules_pass_their_own_tests():
    promtool("check", "config", RULES / "prometheus.yml")
    promtool("test", "rules", RULES / "alerts_test.yml")


def test_each_alert_names_a_section_of_the_runbook():
    runbook = (ROOT / "docs/guides/runbook.md").read_text()
    for section in re.findall(r"runbook: (\w.*)", (RULES / "alerts.yml").read_text()):
        assert f"\n## {section}\n" in runbook


@on_fleet()
def test_prometheus_follows_a_pause_and_a_loss(fleet):
    targets = {
        job: [f"{place.address}:{METRICS_PORT}" for place in places.values()]
        for job, places in (
            ("ferry-agent", fleet.topology.hosts),
            ("ferry-controller", fleet.topology.controllers),
        )
    }
    start_prometheus(targets)
    create("db", "r0h0", "128M")
    wait_until(lambda: query("up") == [1] * 5, "every program is scraped")
    in_background("migrate", "db", "--to", "r1h0")
    wait_until(lambda: migrations_in("postcopy"), "the guest is split")
    fleet.fault("cut", ("r0h0", "r1h0"))
    wait_until(lambda: query('ferry_concerns{kind="moves_paused"}'), "the pause is a concern")
    wait_until(lambda: query("sum(ferry_agent_pauses_total)") == [2], "both ends count the pause")

    for address in sum(targets.values(), []):
        promtool("check", "metrics", input=get(f"http://{address}/metrics"))
        for probe in ("healthz", "readyz"):
            get(f"http://{address}/{probe}")
    for metric in set(re.findall(r"ferry_\w+", (RULES / "alerts.yml").read_text())):
        assert query(metric), f"a rule uses {metric}, which nothing exports"

    for panel in json.loads((ROOT / "deploy/grafana/ferry.json").read_text())["panels"]:
        for target in panel["targets"]:
            assert query(target["expr"].replace("$cell", ".*")), f"{panel['title']} is empty"
    assert query("sum(ferry_job_moved_bytes)")[0] > 0
    wait_until(lambda: query("max(ferry_longest_pause_seconds)")[0] > 1, "the pause's length")

    fleet.hosts["r0h0"].power_off()
    lost = 'ALERTS{kind="guest_lost", severity="critical", alertstate="firing"}'
    wait_until(lambda: query(lost), "the loss pages someone")
    ferry("vm", "delete", "db", "--yes")
    wait_until(lambda: query("up") and not query(lost), "the runbook's step ends the alert")
