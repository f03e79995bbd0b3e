"""Sets the machines up by running the guides' own commands, and does by hand only what they say in words."""

import re
import shutil
import textwrap
from concurrent.futures import ThreadPoolExecutor

from tests.lab import system
from tests.lab.errors import LabError
from tests.stock.rig import HOSTS


def commands_of(guide, heading):
    """The indented blocks of that section of a guide."""
    text = (system.REPOSITORY / "docs/guides" / guide).read_text()
    section = re.split(r"\n#+ ", text.partition(f"# {heading}\n")[2])[0]
    return [textwrap.dedent(block) for block in re.findall(r"(?:^ {4}.*\n)+", section, re.M)]


def steps():
    """Each block of the guides, by name. It fails if a guide has more or fewer."""
    names = {
        ("deployment.md", "2. On each controller, as root"): "controller start_controller status",
        ("deployment.md", "3. On each host, as root"): "host certificate start_agent",
        ("hypervisor.md", "Setting up a host"): "libvirt policy restart_agent",
    }
    return {
        name: block
        for where, words in names.items()
        for name, block in zip(words.split(), commands_of(*where), strict=True)
    }


def _set_up_controller(rig, step):
    rig.put("c1", rig.folder, "fleet")
    rig.shell("c1", step["controller"])
    rig.shell("c1", r"sed -i -E '/^(store|members) =/ s/,.*/]/' /etc/ferry/*.toml")
    rig.shell("c1", step["start_controller"])

    def has_formed():
        try:
            return rig.shell("c1", step["status"])
        except LabError:
            return None

    print(system.wait_until(has_formed, "the store", 120, every_s=2))


def _set_up_host(rig, step, name, controller):
    run = lambda block: rig.shell(name, step[block].replace("h1", name))
    run("host")
    request = rig.folder / f"{name}.csr"
    request.write_text(rig.shell(name, f"cat {name}.csr"))
    rig.ferry("keys", "sign", rig.fleet, request)
    rig.put(name, rig.folder, f"fleet/hosts/{name}")
    run("certificate")
    edits = rf"s/10.0.1.1/{HOSTS[name]}/; /^controllers/ s/,.*/]/; s/= 4096/= 1280/"
    rig.shell(name, f"sed -i -E '{edits}' /etc/ferry/agent.toml")
    controller.result()
    run("start_agent")
    run("libvirt")
    policy = "".join(re.findall(r"^vm-(?:folders|bridges).*\n", step["policy"], re.M))
    rig.shell(name, f"cat >>/etc/ferry/agent.toml <<'END'\n{policy}END")
    print(f"The doctor on {name}:\n{run('restart_agent')}", flush=True)


def install(rig):
    shutil.rmtree(rig.fleet, ignore_errors=True)
    rig.fleet.mkdir()
    (rig.fleet / "hosts.txt").write_text("".join(f"{name} r1\n" for name in HOSTS))
    rig.ferry("init", rig.fleet, "--controller", "c1=10.0.0.1", "--store", "s1=10.0.0.1")
    for name in ("c1", *HOSTS):
        rig.put(name, rig.package().parent, rig.package().name)
        rig.shell(name, "echo 'APT::Get::Assume-Yes true;' >/etc/apt/apt.conf.d/90yes")
    with ThreadPoolExecutor() as pool:
        controller = pool.submit(_set_up_controller, rig, steps())
        list(pool.map(lambda name: _set_up_host(rig, steps(), name, controller), HOSTS))
