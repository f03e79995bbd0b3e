"""The Debian package, unpacked: what is in it works as the deployment guide says."""

import re
import shutil
import subprocess

import pytest

from tests.integration.rigs import previous_release
from tests.integration.rigs.programs import BIN, ROOT, ferry

pytestmark = pytest.mark.xdist_group("package")  # they share one build of it


def run(*command, **options) -> subprocess.CompletedProcess:
    return subprocess.run(command, capture_output=True, text=True, timeout=120, **options)


@pytest.fixture(scope="module")
def tree(tmp_path_factory):
    folder = tmp_path_factory.mktemp("package")
    built = run(ROOT / "deploy/package/build.sh", BIN, folder)
    assert built.returncode == 0, built.stderr
    run("dpkg-deb", "--extract", built.stdout.strip(), folder / "tree", check=True)
    return folder / "tree"


@pytest.mark.parametrize("part", ["agent", "controller", "store"])
def test_an_example_configuration_lacks_only_its_certificate(tree, tmp_path, part):
    example = (tree / f"usr/share/ferry/{part}.toml").read_text()
    every_key = "\n".join(
        line[1:] if line[:1] == "#" and line[1:2].isalpha() else line
        for line in example.replace("/etc/ferry/", "/nonexistent/").splitlines()
    )
    (tmp_path / "example.toml").write_text(every_key)
    command = ["ferry-store", "run"] if part == "store" else [f"ferry-{part}"]
    done = run(tree / "usr/bin" / command[0], *command[1:], "--config", tmp_path / "example.toml")
    assert "/nonexistent/" in done.stderr


def test_the_units_run_only_programs_that_installing_the_package_brings(tree):
    (package,) = tree.parent.glob("*.deb")
    depends = run("dpkg-deb", "--field", package, "Depends").stdout.replace(",", " ").split()
    debian_packages = {"/bin/kill": "procps"}  # a minimal Debian lacks it
    for unit in (tree / "lib/systemd/system").glob("*.service"):
        for program in re.findall(r"^Exec\w+=(\S+)", unit.read_text(), re.MULTILINE):
            assert (tree / program[1:]).exists() or debian_packages[program] in depends


def install_keys(fleet, files):
    ferry("init", fleet, "--controller=c1=10.0.0.1", "--store=s1=10.0.0.1")
    (request := fleet / "h1.csr").write_text(ferry("keys", "request", files / "host", "h1").stdout)
    ferry("keys", "sign", fleet, request)
    places = {"hosts/h1": "host", "controllers/c1": "controller", "store/s1": "store"}
    for made, place in places.items():
        shutil.copytree(fleet / made, files / place, dirs_exist_ok=True)
    for name in ("tokens", "revoked.txt"):
        shutil.copy(fleet / name, files / "controller")


def test_an_upgrade_replaces_nothing_that_could_not_start_again(tree, tmp_path):
    (package,) = tree.parent.glob("*.deb")
    unpack = lambda: run(
        *f"unshare --map-root-user dpkg --root {tmp_path} --log /dev/null --unpack".split(),
        "--force-depends,script-chrootless,bad-path",
        package,
    )
    (tmp_path / "var/lib/dpkg").mkdir(parents=True)
    assert unpack().returncode == 0
    files, agent = tmp_path / "etc/ferry", tmp_path / "usr/bin/ferry-agent"
    agent.write_text("the old program")
    for part in ("agent", "controller", "store"):
        example = (tree / f"usr/share/ferry/{part}.toml").read_text()
        (files / f"{part}.toml").write_text(example.replace("/etc/ferry", str(files)))
    install_keys(tmp_path / "fleet", files)
    (files / "controller/hosts.txt").write_text("h1 r1\n")
    (tmp_path / "run/ferry/guests/db").mkdir(parents=True)
    (tmp_path / "run/ferry/format").write_text("3")

    for file, mistake, answer in [
        (files / "agent.toml", "memory-mib = 8192", "redefine"),
        (files / "controller.toml", "default-mode = hybrid", "controller.toml:"),
        (files / "store.toml", "[store]", "table"),
        (files / "store.toml", "data_dir = '/srv'", "'data_dir' is not one of"),
        (files / "controller/hosts.txt", "host rack cell", "hosts.txt:2:"),
        (tmp_path / "run/ferry/format", "0", "Empty the host first"),
    ]:
        sound = file.read_text()
        file.write_text(sound + mistake)
        done = unpack()
        assert done.returncode != 0 and answer in done.stderr
        assert agent.read_text() == "the old program"
        file.write_text(sound)
    for name in ("host/key.pem", "controller/key.pem", "store/key.pem", "controller/revoked.txt"):
        sound = (files / name).read_text()
        (files / name).write_text("")
        done = unpack()
        assert done.returncode != 0 and str((files / name).parent) in done.stderr
        assert agent.read_text() == "the old program"
        (files / name).write_text(sound)
    assert unpack().returncode == 0
    assert run(agent, "--version").returncode == 0


def test_going_back_is_refused_while_a_guest_needs_this_release(tree, tmp_path):
    old, root = tmp_path / "old/DEBIAN", tmp_path / "root"
    old.mkdir(parents=True)
    fields = "Package: ferry", "Version: 0.3.0", "Architecture: all", "Maintainer: -"
    (old / "control").write_text("\n".join([*fields, "Description: -", ""]))
    for script in ("preinst", "prerm"):
        shown = run("git", "-C", ROOT, "show", f"{previous_release.COMMIT}:deploy/package/{script}")
        if shown.returncode != 0:
            pytest.skip("it needs the previous release's scripts")
        (old / script).write_text(shown.stdout)
        (old / script).chmod(0o755)
    run("dpkg-deb", "--build", old.parent, check=True)
    unpack = lambda package: run(
        *f"unshare --map-root-user dpkg --root {root} --log /dev/null --unpack".split(),
        "--force-depends,script-chrootless,bad-path",
        package,
    )
    (root / "var/lib/dpkg").mkdir(parents=True)
    assert unpack(*tree.parent.glob("*.deb")).returncode == 0
    status = root / "var/lib/dpkg/status"  # to configure it would add users to this machine
    status.write_text(status.read_text().replace("ok unpacked", "ok installed"))
    (guest := root / "run/ferry/guests/db.1").mkdir(parents=True)
    (guest / "needs-0.4").write_text("its memory is in several parts\n")
    (root / "run/ferry/format").write_text("3\n")

    done = unpack(tmp_path / "old.deb")
    assert done.returncode != 0 and "db.1: its memory is in several parts" in done.stderr
    assert (root / "usr/bin/ferry-agent").exists()
    assert (root / "run/ferry/format").read_text() == "3\n"
    (guest / "needs-0.4").unlink()
    guest.rmdir()

    (settings := root / "etc/ferry/controller.toml").parent.mkdir(parents=True, exist_ok=True)
    for line in ("events-kept = 100_000", 'unmovable-command = "true"', "store = ["):
        settings.write_text(f'listen = "10.0.0.1:7700" # ours\n{line}\n')
        done = unpack(tmp_path / "old.deb")
        assert done.returncode != 0 and f"controller.toml:2:{line}" in done.stderr
        assert not list(guest.parent.iterdir())
    settings.write_text('events-kept = 100000\nstore = ["a:1", "b:1"]\n')
    guest.mkdir()
    assert unpack(tmp_path / "old.deb").returncode == 0


def test_only_ferry_qemu_needs_libvirt(tree):
    uses_it = lambda program: "libvirt" in run("readelf", "--dynamic", program).stdout
    assert [each.name for each in (tree / "usr/bin").iterdir() if uses_it(each)] == ["ferry-qemu"]


def test_ferry_emulator_finds_its_library(tree):
    """It looks for that first."""
    assert "Ferry's domain" in run(tree / "usr/bin/ferry-emulator", "-name", "guest=web").stderr


def test_the_manual_covers_every_command(tree):
    page = run("zcat", tree / "usr/share/man/man1/ferry.1.gz").stdout.replace("\\-", "-")
    for command in ferry("complete", "--", "").stdout.split():
        assert f"Usage: ferry {command}" in page
    assert "--max-hosts-down" in page


def test_bash_completes(tree):
    script = f"""
        source {tree}/usr/share/bash-completion/completions/ferry
        COMP_WORDS=(ferry host safe) COMP_CWORD=2
        _ferry {tree}/usr/bin/ferry && echo "${{COMPREPLY[@]}}"
    """
    assert run("bash", "-c", script).stdout == "safe-to-reboot\n"


def test_every_program_prints_the_version(tree):
    version = ferry("--version").stdout.split()[1]
    for program in (tree / "usr/bin").iterdir():
        assert run(program, "--version").stdout == f"{program.name} {version}\n"


def test_the_guides_that_the_runbook_links_to_are_there(tree):
    runbook = tree / "usr/share/doc/ferry/guides/runbook.md"
    links = re.findall(r"\]\((?!\.\./\.\./)([^)#]+\.md)", runbook.read_text())
    assert links and [link for link in links if not (runbook.parent / link).exists()] == []


# What the example patch command calls, for a host that is two files: its kernel, and its boot's id.
HOST_PROGRAMS = {
    "ssh": 'for last; do :; done; exec sh -c "$last"',
    "systemd-run": "echo upgrade >>steps; echo new >installed",
    "systemctl": "test $1 = reboot && echo reboot | tee -a steps >>boot && cp $BOOTS kernel; echo running",
    "linux-version": "cat installed",
    "uname": "cat kernel",
    "find": "",
    "pgrep": "exit 1",
    "cat": 'case $1 in */boot_id) set boot; esac; exec /bin/cat "$1"',
}

# Every other connection breaks, after the host has done what it was asked.
BROKEN_CONNECTIONS = {
    "ssh": 'for last; do :; done; rm broke && exec sh -c "$last"; touch broke; sh -c "$last" >lost; exit 255',
    "sleep": "",
}


@pytest.mark.parametrize("network", [{}, BROKEN_CONNECTIONS], ids=["well", "broken"])
@pytest.mark.parametrize("boots, code", [("installed", 0), ("fallback", 1)])
def test_the_example_patch_command_is_safe_to_repeat(tree, tmp_path, boots, code, network):
    for name, script in (HOST_PROGRAMS | network).items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    for name in ("kernel", "fallback", "boot"):
        (tmp_path / name).write_text("old\n")
    environment = {"PATH": f"{tmp_path}:/usr/bin:/bin", "BOOTS": boots}
    for _ in range(2):
        done = run(tree / "usr/share/ferry/patch-host", "h1", cwd=tmp_path, env=environment)
        assert done.returncode == code, done.stdout + done.stderr
    assert (tmp_path / "steps").read_text().count("reboot") == (2 if code else 1)
