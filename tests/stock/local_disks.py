"""A confined KVM guest moves with its local disks, under an agent that is not root."""

from tests.stock.guest import Guest, until
from tests.stock.install import commands_of
from tests.stock.rig import HOSTS, STORAGE, Rig

POOL = "/var/lib/libvirt/images"
_POLICY = '{"policies": [{"name": "slowed", "selector": "name=local", "slow_disk_writes": true}]}'


def _let_its_writes_be_slowed(rig: Rig) -> None:
    """An emulated host's link is slower than its disk, and the guest writes without a pause."""
    rig.shell(
        "c1",
        f"""echo '{_POLICY}' >/etc/ferry/rules.json
        sed -i 's/^#rules-file/rules-file/' /etc/ferry/controller.toml
        systemctl restart ferry-controller""",
    )


def local_disks(rig: Rig) -> None:
    _let_its_writes_be_slowed(rig)
    (commands,) = commands_of("local-disks.md", "Setting up a host")
    for name in HOSTS:
        rig.shell(name, f"rm -rf {POOL}/local {POOL}/base.raw\n{commands}")
        has_pool = lambda: [
            p for p in rig.ask("host", "show", name).get("pools", []) if p["free_mib"]
        ]
        until(has_pool, f"{name} to list its pool")
    guest = Guest(rig, "local", "10.88.0.4/16")
    guest.disk = f"{POOL}/local/disk.qcow2"
    rig.shell("c1", f"rm -f {STORAGE}/local.console")
    rig.shell(
        "h1",
        f"""mkdir {POOL}/local; head -c 32M /dev/urandom >{POOL}/base.raw
        qemu-img create -f qcow2 -F raw -b {POOL}/base.raw {guest.disk}
        chown libvirt-qemu:libvirt-qemu {POOL}/base.raw {guest.disk}
        chmod 600 {POOL}/base.raw {guest.disk}""",
    )
    (xml := rig.folder / "local.xml").write_text(guest.domain())
    print(rig.ferry("vm", "create", "local", "--domain", xml, "--host", "h1"), flush=True)
    guest.await_boot()
    guest.serve()
    for source, destination, mode in ("h1", "h2", "hybrid"), ("h2", "h1", "postcopy"):
        guest.evacuate_through_a_cut(source, destination, mode)
        guest.check()
        guest.check_host(destination)
        rig.shell(source, f"test ! -e {guest.disk}; test -e {POOL}/base.raw")
        refusals = rig.shell(source, "dmesg | grep 'DENIED.*ferry-bitmaps'", check=False)
        assert not refusals, refusals
        owner = rig.shell(destination, f"stat -c '%U %a' {guest.disk}").strip()
        assert owner == "libvirt-qemu 600", owner
    guest.delete()
    rig.shell("h1", f"qemu-img check {guest.disk}")
