"""`ferry-check-config` passes a file that only root can read, so an upgrade stops a service that can't start again.

Breaks P154, Q41 and deployment.md ("If the new release could not start with one of them, it names the line, and replaces nothing").

Scene: a machine is set up by deployment.md, in an /etc of the sandbox's own. Root then gives the host a new key, as security.md says (`agent`), or adds a file of webhooks
and keeps its secret from others (`controller`). The package's preinst passes, and the program is started as its unit would. With `control` the service's user owns the file.
It needs root, for a second user.

Cause: check_config/main.cc reads every file as root, and not as the unit's User=.
"""

import os
import shutil
import subprocess
import sys

from fleet import main, within

from tests.lab import sandbox, system

PART = "controller" if "controller" in sys.argv else "agent"
SET_UP = """
systemd-sysusers - <$REPOSITORY/deploy/systemd/sysusers.conf
ferry init fleet --controller c1=127.0.0.1 --store s1=127.0.0.1; echo h1 r1 >fleet/hosts.txt
install -d -o ferry-agent /run/ferry /run/ferry/images /var/lib/ferry /etc/ferry/host
install -D -m 600 -o ferry-controller -t /etc/ferry/controller fleet/controllers/c1/*.pem fleet/{tokens,hosts.txt,revoked.txt}
runuser -u ferry-agent ferry keys request /etc/ferry/host h1 >h1.csr; ferry keys sign fleet h1.csr
install -m 644 -o ferry-agent -t /etc/ferry/host fleet/hosts/h1/*.pem
sed 's/10\\.0\\.[01]\\./127.0.0./g' $REPOSITORY/deploy/config/$PART.toml >/etc/ferry/$PART.toml
"""
CHANGES = {
    "agent": "ferry keys request new h1 >h1.csr; ferry keys sign fleet h1.csr; mv new/key.pem fleet/hosts/h1/{ca,cert}.pem /etc/ferry/host",
    "controller": """echo "pager http://127.0.0.1:9/ whsec_$(openssl rand -base64 32)" >/etc/ferry/controller/webhooks; chmod 600 /etc/ferry/controller/webhooks
        echo 'webhooks = "/etc/ferry/controller/webhooks"' >>/etc/ferry/controller.toml""",
}


def check():
    system.run("ip", "link", "set", "lo", "up")
    os.umask(0o022)
    os.chdir(root := sandbox.ROOT)
    for folder in "upper", "work", "bin":
        os.mkdir(folder)
    system.mount("overlay", "/etc", f"lowerdir=/etc,upperdir={root}/upper,workdir={root}/work")
    system.mount("tmpfs", "/var/lib")
    for name in "", "-check-config", "-guest", f"-{PART}":
        system.run("install", "--strip", system.program("ferry" + name), "bin")
    shutil.copy(system.REPOSITORY / "deploy/package/preinst", "bin")
    os.environ.update(
        PATH=f"{root}/bin:/usr/sbin:/usr/bin", REPOSITORY=str(system.REPOSITORY), PART=PART
    )
    system.run("bash", "-ec", SET_UP + CHANGES[PART])
    if "control" in sys.argv:
        system.run(
            "bash",
            "-ec",
            "chown -R ferry-agent /etc/ferry/host; chown -R ferry-controller /etc/ferry/controller",
        )
    if subprocess.run(["sh", "bin/preinst", "upgrade", "0.4.0"]).returncode != 0:
        assert "control" not in sys.argv
        return None
    with open("log", "w") as log:
        command = f"runuser -u ferry-{PART} -- ferry-{PART} --config /etc/ferry/{PART}.toml"
        service = subprocess.Popen(command.split(), stderr=log)
    said = (root / "log").read_text
    assert within(240, lambda: service.poll() is not None or '"up"' in said())
    if service.poll() is not None:
        assert "control" not in sys.argv, said()
        return (
            f"the upgrade's check passed, and ferry-{PART} then exited: {said().splitlines()[-1]}"
        )


main(check, own_users=False)
