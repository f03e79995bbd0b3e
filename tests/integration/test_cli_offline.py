"""What `ferry` does with no fleet: certificates, mistakes, completion and the doctor."""

import json
import os
import re
import subprocess

import pytest

from tests.lab.fleet.credentials import certify_hosts
from tests.integration.rigs.programs import ferry, loopback_addresses

NO_CONFIG = {"PATH": os.environ["PATH"]}


def openssl_verifies(authority, folder, *flags) -> bool:
    certificate = folder / "cert.pem"
    command = ["openssl", "verify", "-x509_strict", "-CAfile", authority, "-untrusted", certificate]
    return subprocess.run([*command, *flags, certificate], capture_output=True).returncode == 0


@pytest.fixture
def fleet(tmp_path):
    controller = f"c0={loopback_addresses(1)[0]}:9443,ferry.test"
    ferry("init", tmp_path, "--controller", controller, "--store", "s0=10.0.0.9")
    certify_hosts(["h0"], tmp_path)
    return tmp_path


def test_certificates_are_good_for_their_addresses_only(fleet):
    root = fleet / "ca.pem"
    assert openssl_verifies(root, fleet / "hosts/h0")
    assert openssl_verifies(root, fleet / "controllers/c0", "-verify_hostname", "ferry.test")
    assert openssl_verifies(root, fleet / "store/s0", "-verify_ip", "10.0.0.9")
    assert not openssl_verifies(root, fleet / "store/s0", "-verify_ip", "10.0.0.8")
    assert not openssl_verifies(root, fleet / "hosts/h0", "-verify_ip", "127.0.0.1")


def test_secrets_are_private(fleet):
    for secret in [*fleet.rglob("key.pem"), *fleet.glob("*.token"), fleet / "tokens"]:
        assert secret.stat().st_mode & 0o077 == 0, secret


def test_init_again_adds_and_replaces_nothing(fleet):
    before = {path: path.read_bytes() for path in fleet.rglob("*") if path.is_file()}
    longest = "h" * 63
    certify_hosts([longest], fleet)
    assert "1 new, 1 kept" in ferry("init", fleet, "--store", "s0=10.0.0.9", "s1=10.0.0.8").stdout
    assert {path: path.read_bytes() for path in before} == before
    assert openssl_verifies(fleet / "ca.pem", fleet / "hosts" / longest)

    ferry("init", fleet, "--renew", "--store", "s0=10.0.0.9")
    changed = {path.name for path in before if path.read_bytes() != before[path]}
    assert changed == {"cert.pem", "key.pem"}


def test_a_hosts_key_stays_with_it_and_gets_only_its_own_name(fleet, tmp_path_factory):
    host = tmp_path_factory.mktemp("host")
    request = ferry("keys", "request", host, "h1").stdout
    key = (host / "key.pem").read_text()
    ferry("keys", "request", host, "h1")
    assert (host / "key.pem").read_text() == key
    for name, text, says in (("h0", request, "host:h0"), ("h1", request[:-80], "not a valid")):
        (host / f"{name}.csr").write_text(text)
        assert says in ferry("keys", "sign", fleet, host / f"{name}.csr", code=1).stderr

    (host / "h1.csr").write_text(request)
    ferry("keys", "sign", fleet, host / "h1.csr")
    assert {path.name for path in (fleet / "hosts/h1").iterdir()} == {"ca.pem", "cert.pem"}
    assert openssl_verifies(fleet / "ca.pem", fleet / "hosts/h1")


def test_undoing_a_revocation_spares_only_the_present_key(fleet):
    def revoked():
        return (fleet / "revoked.txt").read_text().splitlines()[1:]

    ferry("keys", "revoke", fleet, "h0")
    stolen = revoked()
    assert "revoked" in ferry("keys", "sign", fleet, fleet / "hosts/h0/h0.csr", code=1).stderr
    certify_hosts(["h0"], fleet, new_keys=True)
    ferry("keys", "revoke", fleet, "h0")
    assert len(revoked()) == 2
    ferry("keys", "revoke", fleet, "h0", "--undo")
    assert revoked() == stolen


def test_an_undoing_outranks_the_list_in_force_though_the_folder_comes_from_a_backup(fleet):
    serial = lambda: int((fleet / "revoked.txt").read_text().splitlines()[0].split()[-1])
    backup = (fleet / "revoked.txt").read_text()
    ferry("keys", "revoke", fleet, "h0")
    in_force = serial()
    (fleet / "revoked.txt").write_text(backup)
    ferry("keys", "revoke", fleet, "h0", "--undo")
    assert serial() >= in_force  # only a lower one is refused


@pytest.mark.parametrize("server", ["c0", "s0"])
def test_revoking_a_servers_key_is_refused_and_names_the_remedy(fleet, server):
    before = (fleet / "revoked.txt").read_text()
    refusal = ferry("keys", "revoke", fleet, server, code=1)
    assert "ferry keys rotate" in refusal.stderr and not refusal.stdout
    assert (fleet / "revoked.txt").read_text() == before


def test_init_never_replaces_an_authority_that_was_put_away(fleet):
    (fleet / "authority").rename(fleet / "offline")
    assert "authority" in ferry("init", fleet, "--store", "s1=10.0.0.8", code=1).stderr


@pytest.mark.parametrize(
    "command, says",
    [
        ("hots", "unknown command 'hots'"),
        ("hosts --bogus", "unknown flag '--bogus'"),
        ("host cordon", "give hosts"),
        ("evacuate r0 --max-in-flight 0", "at least 1"),
        ("vm create x --memory 3X", "--memory"),
        ("status -o yaml", "yaml"),
        ("keys request /nonexistent ../x", "not a name"),
        ("init /nonexistent --controller c0", "NAME=ADDRESS"),
        ("status", "FERRY_CONFIG"),
        ("status --config /nonexistent", "can't read"),
    ],
)
def test_a_mistake_gets_one_line(command, says):
    done = ferry(*command.split(), code=2, env=NO_CONFIG)
    assert says in done.stderr and done.stderr.count("\n") == 1 and not done.stdout


def test_an_unanswered_job_says_how_to_repeat_it(fleet):
    done = ferry("migrate", "db", "--config", fleet / "admin.toml", "--retry-for", 0, code=3)
    assert "--key" in done.stderr


@pytest.mark.parametrize(
    "words, offers",
    [
        (["ev"], ["evacuate", "events"]),
        (["-o", "json", "host", "un"], ["uncordon"]),
        (["roll", "--max-h"], ["--max-hosts-down", "--max-hosts-down-per-rack"]),
        (["migrate", "--mode", ""], ["hybrid", "postcopy"]),
    ],
)
def test_completion(words, offers):
    assert ferry("complete", "--", *words, env=NO_CONFIG).stdout.split() == offers


def test_the_doctor_finds_a_foreign_certificate_and_a_silent_controller(fleet):
    ferry("init", fleet / "other")
    (fleet / "hosts/h0/ca.pem").write_bytes((fleet / "other/ca.pem").read_bytes())
    flags = ["--config", fleet / "admin.toml", "--tls-dir", fleet / "hosts/h0", fleet / "store/s0"]
    findings = json.loads(ferry("doctor", "-o", "json", *flags, code=1).stdout)
    results = [(finding["check"], finding["result"]) for finding in findings]
    assert results[0] == ("userfaultfd", "ok")
    assert results[-3:] == [("certificate", "failed"), ("certificate", "ok"), ("API", "failed")]


def flags_with_values(*command):
    """Those of the command and of all below it, with what their help calls each value."""
    options, _, below = ferry(*command, "--help").stdout.partition("Subcommands:")
    required = re.findall(r"^  (--[\w-]+) .*REQUIRED", options, re.M)
    for flag, kind in re.findall(r"^  (?:-\w,)?(--[\w-]+) ([A-Z]+)", options, re.M):
        yield (*command, *(f"{other}=1" for other in required if other != flag)), flag, kind
    for name in re.findall(r"^  (\w[\w-]*)", below, re.M):
        yield from flags_with_values(*command, name)


def test_no_flag_takes_a_value_that_means_nothing(tmp_path):
    numbers = ["-9999999999", "nan", "1x", "9" * 30]
    nonsense = {"N": numbers, "SECONDS": numbers, "TIME": ["2099-02-30T00:00:00Z"]}
    flags, taken = list(flags_with_values()), []
    for command, flag, kind in flags:
        for value in ["", *nonsense.get(kind, [])]:
            # Some commands first want their arguments.
            attempts = (
                ferry(*command, *["x"] * count, flag, value, code=None, env=NO_CONFIG, cwd=tmp_path)
                for count in range(3)
            )
            if not any(done.returncode == 2 and flag in done.stderr for done in attempts):
                taken.append((*command, flag, value))
    assert not taken and len(flags) > 100, str(taken)
