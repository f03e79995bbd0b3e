"""ferry-check-config judges each file without the flags that its unit's drop-in adds.

So it refuses files with which the services run, and the package can't be upgraded. Breaks Q41.
"""

import subprocess

from fleet import main

from tests.integration.rigs.programs import ferry
from tests.lab import sandbox, system
from tests.lab.fleet import credentials


def check():
    root, keys = sandbox.ROOT / "root", credentials.FOLDER
    ferry("init", keys, "--controller=c1=127.0.0.1", "--store=s1=127.0.0.1")
    credentials.certify_hosts(["h1"])

    def write(name, text):
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)

    def refusal():
        command = [system.program("ferry-check-config"), root / "etc/ferry"]
        done = subprocess.run(command, capture_output=True, text=True)
        return done.returncode != 0 and " ".join(done.stderr.split())

    def drop_in(service, arguments, more="", name="site.conf"):
        text = f"[Service]\n{more}\nExecStart=\nExecStart=/usr/bin/ferry-{service} {arguments}\n"
        write(f"etc/systemd/system/ferry-{service}.service.d/{name}", text)

    write("etc/ferry/agent.toml", f'tls-dir = "{keys}/hosts/h1"\n')
    write("etc/ferry/store.toml", 'members = ["s1=127.0.0.1"]\n')
    write("etc/ferry/hosts", "h1\n")
    write(
        "etc/ferry/controller.toml",
        f'tls-dir = "{keys}/controllers/c1"\ntokens = "{keys}/tokens"\n'
        f'hosts-file = "{root}/etc/ferry/hosts"\nstore = ["127.0.0.1:2379"]\n',
    )
    write("etc/default/ferry", '# for this host\nMORE="--memory-mib 64 --rack r1"\n')
    agent = "--config /etc/ferry/agent.toml \\\n  --listen ${ADDRESS}:7500 $MORE"
    variables = 'Environment="ADDRESS=127.0.0.1"\nEnvironmentFile=-/etc/default/ferry'
    drop_in("agent", agent, variables)
    drop_in("store", f'run --tls-dir "{keys}/store/s1"')
    drop_in("controller", "--config=/etc/ferry/controller.toml --listen 127.0.0.1:7400")
    if said := refusal():
        return f"it refuses files that their drop-ins complete: {said}"
    drop_in("agent", agent + " --no-such-flag", name="zz.conf")
    if "--no-such-flag" not in (refusal() or ""):
        return "it passes a drop-in that stops the agent"


main(check)
