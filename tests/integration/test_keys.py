"""Revocation, renewal, rotation and tokens, on a running fleet."""

import queue
import shutil
import signal
import time

import pytest

from tests.lab import sandbox, system
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.plan.scenario import Fleet
from tests.integration.rigs.certificates import issue_certificate
from tests.integration.rigs.programs import ferry as run

FOLDER = credentials.FOLDER


def in_sandbox(test):
    def run():
        sandbox.run(test)

    return pytest.mark.parallel(run)


def ferry(*arguments):
    return run("--config", credentials.CLI_CONFIG, *arguments).stdout


def rotation_refusal(step):
    """None if the step was taken."""
    done = run("keys", "rotate", FOLDER, step, code=None)
    return done.stderr if done.returncode else None


class KeyedFleet(Deployment):
    """Each host has its own copy of its folder, as on real machines."""

    def __init__(self, *hold_points):
        super().__init__(Fleet(racks=1, hosts_per_rack=3, host_memory_mib=512), hold_points)
        self.held = queue.Queue()
        self.holds.on_hold = self.held.put
        self.controller = self.controllers["c0"]
        for host in self.hosts.values():
            host.flags["tls-dir"] = host.folder / "tls"
            self.install(host)

    def install(self, host):
        own = host.flags["tls-dir"]
        shutil.copytree(credentials.tls_dir("hosts", host.name), own, dirs_exist_ok=True)
        if host.process:
            host.process.send_signal(signal.SIGHUP)

    def reload_controller(self):
        self.controller.process.send_signal(signal.SIGHUP)

    def install_rotation(self):
        self.api.read_authority()
        self.controller.stop_store()
        self.controller.boot()
        self.reload_controller()

    def until(self, path, state, timeout_s=30):
        is_so = lambda: (self.api.get(path) or {}).get("state") == state
        system.wait_until(is_so, f"{path} to be {state}", timeout_s)

    def begin_move(self, name, source, destination):
        """Returns the migration's path, and the hold that keeps it."""
        self.api.insist("POST", "/v1/vms", {"id": name, "host": source, "memory_mib": 32})
        self.until(f"/v1/vms/{name}", "running")
        job = {"kind": "migrate", "vm": name, "destination": destination}
        self.api.insist("POST", "/v1/jobs", job)
        hold = self.held.get(timeout=30)
        return f"/v1/migrations/{self.api.get(f'/v1/vms/{name}')['migration']}", hold

    def resumes(self, source, destination):
        """A new handshake between the two succeeds, within promise 4's time."""
        began = time.time()
        self.fault("reset", (source, destination))
        self.feed.wait("reconciled", timeout_s=10, since=began, destination=destination)

    def concerns(self):
        status = self.api.get("/v1/status")
        if status and all(cell["available"] for cell in status["cells"]):
            return {concern["kind"]: concern["subjects"] for concern in status["concerns"]}

    def verify(self, name):
        self.until(f"/v1/vms/{name}", "running")
        ferry("vm", "verify", name)


@in_sandbox
def test_a_revoked_host_is_shut_out_but_its_split_guest_is_not_stranded():
    fleet = KeyedFleet("postcopy")
    fleet.start()
    move, hold = fleet.begin_move("db", "r0h0", "r0h1")

    ferry("keys", "revoke", FOLDER, "r0h0")
    fleet.reload_controller()
    refused = lambda: fleet.concerns() == {"certificate_refused": ["r0h0"]}
    system.wait_until(refused, "the refusal", 5)
    assert "r0h0 (its key is revoked)" in ferry("status")
    fleet.until("/v1/hosts/r0h0", "unreachable")
    fleet.resumes("r0h0", "r0h1")
    hold.release()
    fleet.until(move, "completed")

    credentials.certify_hosts(["r0h0"], new_keys=True)
    fleet.install(fleet.hosts["r0h0"])
    fleet.until("/v1/hosts/r0h0", "in_service")
    fleet.verify("db")


@in_sandbox
def test_an_agent_hands_no_guest_to_a_revoked_key():
    fleet = KeyedFleet("prepare")
    fleet.start()
    _, hold = fleet.begin_move("db", "r0h0", "r0h1")
    ferry("keys", "revoke", FOLDER, "r0h1")
    fleet.reload_controller()
    fleet.feed.wait("keys_revoked", timeout_s=3, host="r0h0")
    # Otherwise the leader, which no longer hears the destination, would abort the move itself.
    frozen = fleet.fault("pause", "c0")
    hold.release()
    assert "revoked" in fleet.feed.wait("ended", role="source", result="aborted")["reason"]
    assert not fleet.feed.find("committed")
    frozen.end()
    # The job may try again until its leader has dropped the revoked host's link.
    fleet.until("/v1/hosts/r0h1", "unreachable")
    fleet.verify("db")
    assert not fleet.feed.find("committed")


@in_sandbox
def test_a_revocation_is_undone_without_restarting_anything():
    fleet = KeyedFleet()
    fleet.start()
    ferry("vm", "create", "db", "--memory", "16M", "--host", "r0h0")
    ferry("keys", "revoke", FOLDER, "r0h1")
    fleet.reload_controller()
    fleet.feed.wait("keys_revoked", host="r0h0", keys=1)
    fleet.until("/v1/hosts/r0h1", "unreachable")

    ferry("keys", "revoke", FOLDER, "r0h1", "--undo")
    fleet.reload_controller()
    fleet.feed.wait("keys_revoked", host="r0h0", keys=0)
    fleet.until("/v1/hosts/r0h1", "in_service")
    ferry("migrate", "db", "--to", "r0h1")
    fleet.verify("db")


@in_sandbox
def test_the_fleets_own_authority_signs_its_hosts():
    def openssl(*arguments):
        system.run("openssl", *arguments)

    FOLDER.mkdir(parents=True)
    root, key, usage = FOLDER / "host-authority.pem", sandbox.ROOT / "key", sandbox.ROOT / "usage"
    openssl(*"req -x509 -newkey rsa:2048 -noenc -subj /CN=Ours -keyout".split(), key, "-out", root)
    usage.write_text("extendedKeyUsage = serverAuth, clientAuth\n")

    def certify_hosts(names, folder):
        for name in names:
            own, request = credentials.tls_dir("hosts", name), sandbox.ROOT / "request"
            request.write_text(run("keys", "request", own, name).stdout)
            signer = ["-CA", root, "-CAkey", key, "-extfile", usage]
            openssl("x509", "-req", "-in", request, *signer, "-out", own / "cert.pem")
            shutil.copy(folder / "ca.pem", own)

    credentials.certify_hosts = certify_hosts  # the sandbox is a process of its own
    fleet = KeyedFleet()
    fleet.start()
    ferry("vm", "create", "db", "--memory", "16M", "--host", "r0h0")
    for step in ("trust", "switch", "retire"):
        system.wait_until(lambda: rotation_refusal(step) is None, f"the step {step}")
        fleet.install_rotation()
    ferry("migrate", "db", "--to", "r0h1")
    fleet.verify("db")
    assert not fleet.feed.find("keys_installed", certificate=True)

    ferry("keys", "revoke", FOLDER, "r0h2")
    fleet.reload_controller()
    fleet.until("/v1/hosts/r0h2", "unreachable")


@in_sandbox
def test_a_step_of_a_rotation_is_refused_until_every_member_has_the_last():
    fleet = KeyedFleet()
    fleet.start()
    ferry("keys", "rotate", FOLDER, "trust")
    assert "store:c0, controller:c0, host:r0h0," in rotation_refusal("switch")

    away = fleet.fault("crash", "r0h2")
    fleet.install_rotation()
    system.wait_until(lambda: "step: host:r0h2." in rotation_refusal("switch"), "the others")
    away.end()
    system.wait_until(lambda: rotation_refusal("switch") is None, "the last host")

    # The lab's servers read the fleet's folder itself, and etcd does so at every handshake.
    assert "controller:c0, host:r0h0," in rotation_refusal("retire")
    fleet.install_rotation()
    system.wait_until(lambda: rotation_refusal("retire") is None, "everybody")


@in_sandbox
def test_a_host_renews_its_certificate_and_one_that_cannot_is_shown():
    fleet = KeyedFleet()
    able, unable = fleet.hosts["r0h0"], fleet.hosts["r0h1"]
    for host in (able, unable):
        expiry = issue_certificate(host, expires_in_s=15)
        fleet.install(host)
    (unable.flags["tls-dir"] / "cert.pem.draft.new").mkdir()  # in the way of the agent's write
    fleet.start()
    fleet.feed.wait("keys_installed", host=able.name, certificate=True)
    fleet.feed.wait("keys_not_installed", host=unable.name)
    warned = lambda: fleet.concerns() == {"certificate_expiring": [unable.name]}
    system.wait_until(warned, "the warning")

    time.sleep(max(0, expiry + 1 - time.time()))
    for host in (able, unable):
        fleet.fault("crash", host.name).end()
    refused = lambda: (fleet.concerns() or {}).get("certificate_refused") == [unable.name]
    system.wait_until(refused, "the refusal")
    assert "its certificate has expired" in ferry("status")
    fleet.until(f"/v1/hosts/{unable.name}", "unreachable")
    fleet.until(f"/v1/hosts/{able.name}", "in_service")


@in_sandbox
def test_the_authority_is_rotated_under_a_split_guest():
    fleet = KeyedFleet("postcopy")
    fleet.start()
    move, hold = fleet.begin_move("db", "r0h0", "r0h1")
    old_keys = shutil.copytree(credentials.tls_dir("hosts", "r0h2"), sandbox.ROOT / "old-keys")

    for step in ("trust", "switch", "retire"):
        began = time.time()
        ferry("keys", "rotate", FOLDER, step)
        fleet.install_rotation()
        for host in fleet.hosts:
            fleet.feed.wait("keys_installed", host=host, since=began)
            fleet.resumes("r0h0", "r0h1")
        system.wait_until(lambda: fleet.concerns() == {}, "every host to catch up")

    hold.release()
    fleet.until(move, "completed")
    fleet.verify("db")
    assert (FOLDER / "ca.pem").read_text().count("BEGIN") == 1
    stale = fleet.hosts["r0h2"]
    shutil.copy(old_keys / "cert.pem", stale.flags["tls-dir"])
    fleet.fault("crash", stale.name).end()
    fleet.until(f"/v1/hosts/{stale.name}", "unreachable")


def test_the_steps_of_a_rotation_cannot_be_skipped(tmp_path):
    run("init", tmp_path)
    for step, code in (("switch", 1), ("trust", 0), ("retire", 1), ("switch", 0), ("trust", 1)):
        run("keys", "rotate", tmp_path, step, "--force", code=code)


@in_sandbox
def test_tokens_have_roles_and_expire():
    fleet = KeyedFleet()
    secrets = {
        role: ferry("keys", "token", FOLDER, f"the-{role}", "--role", role, "--days", 1).strip()
        for role in ("viewer", "operator", "admin")
    }
    secrets["late"] = "0123456789abcdef"
    with credentials.TOKENS.open("a") as tokens:
        tokens.write(f"admin late {secrets['late']} 2020-01-31\n")
    fleet.start()

    def attempt(who, *arguments, code=0):
        (token := sandbox.ROOT / "token").write_text(secrets[who])
        flags = ["--config", credentials.CLI_CONFIG, "--token-file", token]
        return run(*flags, *arguments, code=code).stderr

    create = ("vm", "create", "db", "--memory", "16M", "--host", "r0h0")
    assert "expired" in attempt("late", "status", code=4)
    assert "takes the role operator" in attempt("viewer", *create, code=4)
    attempt("operator", *create)
    (domain := sandbox.ROOT / "web.xml").write_text("<domain><memory>2048</memory></domain>")
    real = ("vm", "create", "web", "--domain", domain)
    assert "takes the role admin" in attempt("operator", *real, code=4)
    assert "takes the role admin" in attempt("operator", "vm", "delete", "db", "--yes", code=4)
    attempt("admin", "vm", "delete", "db", "--yes")
    system.wait_until(lambda: "the-operator asked DELETE" in ferry("events"), "the audit trail")
