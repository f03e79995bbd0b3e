"""What `ferry` does with no fleet: certificates, mistakes, completion and the doctor."""

import json
import os
import subprocess

import pytest

from tests.integration.rigs.programs import ferry, loopback_addresses

NO_CONFIG = {"PATH": os.environ["PATH"]}


def openssl_verifies(authority, folder, *flags) -> bool:
    certificate = folder / "cert.pem"
    command = ["openssl", "verify", "-x509_strict", "-CAfile", authority, "-untrusted", certificate]
    return subprocess.run([*command, *flags, certificate], capture_output=True).returncode == 0


@pytest.fixture
def fleet(tmp_path):
    controller = f"c0={loopback_addresses(1)[0]}:9443,ferry.test"
    ferry("init", tmp_path, "--host", "h0", "--controller", controller, "--store", "s0=10.0.0.9")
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
    assert (
        "1 new, 1 kept" in ferry("init", fleet, "--hosts-file", "-", input=f"h0\n{longest}").stdout
    )
    assert {path: path.read_bytes() for path in before} == before
    assert openssl_verifies(fleet / "ca.pem", fleet / "hosts" / longest)

    ferry("init", fleet, "--renew", "--host", "h0")
    changed = {path.name for path in before if path.read_bytes() != before[path]}
    assert changed == {"cert.pem", "key.pem"}


def test_init_never_replaces_an_authority_that_was_put_away(fleet):
    (fleet / "authority").rename(fleet / "offline")
    assert "authority" in ferry("init", fleet, "--host", "h1", code=1).stderr


@pytest.mark.parametrize(
    "command, says",
    [
        ("hots", "unknown command 'hots'"),
        ("hosts --bogus", "unknown flag '--bogus'"),
        ("host cordon", "HOST is required"),
        ("evacuate r0 --max-in-flight 0", "at least 1"),
        ("vm create x --memory 3X", "--memory"),
        ("status -o yaml", "yaml"),
        ("init /nonexistent --host ../x", "not a name"),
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
        (["roll", "--max-h"], ["--max-hosts-down"]),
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
