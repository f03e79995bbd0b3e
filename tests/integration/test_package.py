"""The Debian package, unpacked: what is in it works as the deployment guide says."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from bench.ferry import COMMIT_OF_0_3, PREVIOUS_COMMIT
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
    unpack = lambda: unpack_in(tmp_path, package)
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


def unpack_in(root, package):
    (root / "var/lib/dpkg").mkdir(parents=True, exist_ok=True)
    return run(
        *f"unshare --map-root-user dpkg --root {root} --log /dev/null --unpack".split(),
        "--force-depends,script-chrootless,bad-path",
        package,
    )


def scripts_of(commit, version, folder):
    """A package that has only that commit's scripts."""
    (control := folder / version / "DEBIAN").mkdir(parents=True)
    fields = "Package: ferry", f"Version: {version}", "Architecture: all", "Maintainer: -"
    (control / "control").write_text("\n".join([*fields, "Description: -", ""]))
    for script in ("preinst", "prerm"):
        shown = run("git", "-C", ROOT, "show", f"{commit}:deploy/package/{script}")
        if shown.returncode != 0:
            pytest.skip("it needs an earlier release's scripts")
        (control / script).write_text(shown.stdout)
        (control / script).chmod(0o755)
    shutil.copy(shutil.which("true"), control / "ferry-check-config")
    run("dpkg-deb", "--build", control.parent, check=True)
    return folder / f"{version}.deb"


def test_going_back_is_refused_beyond_the_previous_release(tree, tmp_path):
    root = tmp_path / "root"
    assert unpack_in(root, *tree.parent.glob("*.deb")).returncode == 0
    status = root / "var/lib/dpkg/status"  # to configure it would add users to this machine
    status.write_text(status.read_text().replace("ok unpacked", "ok installed"))
    (guests := root / "run/ferry/guests").mkdir(parents=True)
    (root / "run/ferry/format").write_text("3\n")
    too_old = scripts_of(COMMIT_OF_0_3, "0.3.0", tmp_path)

    for names in ([], ["db.1"]):
        for name in names:
            (guests / name).mkdir()
        done = unpack_in(root, too_old)
        assert done.returncode != 0 and "Go back to 0.4 at most" in done.stderr
        assert (root / "usr/bin/ferry-agent").exists()
        assert (root / "run/ferry/format").read_text() == "3\n"
        assert [guest.name for guest in guests.iterdir()] == names
    assert unpack_in(root, scripts_of(PREVIOUS_COMMIT, "0.4.0", tmp_path)).returncode == 0


def test_an_upgrade_is_refused_while_a_vm_has_a_ferry_qemu_of_0_3(tree, tmp_path):
    (package,) = tree.parent.glob("*.deb")
    root = tmp_path / "root"
    assert unpack_in(root, package).returncode == 0
    (root / "usr/bin/ferry-agent").write_text("the old program")
    (root / "run/ferry").mkdir(parents=True)
    (root / "run/ferry/format").write_text("3\n")

    # The script reads the programs of other processes, which only their own user namespace may.
    def upgrade_beside(**versions):
        lines = []
        for name, version in versions.items():
            program, folder = tmp_path / name, root / f"run/ferry/guests/{name}@g1.2"
            text = f"ferry-qemu {version}\0".encode()  # as --version has it
            program.write_bytes(Path(shutil.which("cat")).read_bytes() + text)
            program.chmod(0o755)
            folder.mkdir(parents=True, exist_ok=True)
            lines += [
                f"mkfifo {program}.in; {program} {program}.in & echo $! >{folder}/pid",
                f"exec {{held}}>{program}.in; rm {program} {program}.in",  # an upgrade replaced it
            ]
        dpkg = f"dpkg --root {root} --log /dev/null --force-depends,script-chrootless,bad-path"
        script = "\n".join([*lines, f"{dpkg} --unpack {package}"])
        return run("unshare", "--map-root-user", "bash", "-c", script)

    done = upgrade_beside(db="0.3.0", web="0.4.0")
    assert done.returncode != 0 and "work with: db\nMove them" in done.stderr, done.stderr
    assert (root / "usr/bin/ferry-agent").read_text() == "the old program"
    assert upgrade_beside(web="0.4.0").returncode == 0  # db's process has ended
    assert run(root / "usr/bin/ferry-agent", "--version").returncode == 0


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
