"""Ferry creates a KVM guest, refuses a copy of its disk, and evacuates it through a cut."""

from tests.stock.guest import Guest, until
from tests.stock.rig import STORAGE


def _check_that_a_copy_is_refused(rig):
    """h2 gets a second export, which has a copy of the disk."""
    copy = "/srv/copy 10.9.0.0/24(rw,no_root_squash,no_subtree_check)"
    rig.shell("c1", f"cp -aT {STORAGE} /srv/copy; echo '{copy}' >>/etc/exports; exportfs -a")

    def mount(export):
        rig.shell("h2", f"umount -l {STORAGE}; mount -t nfs c1:{export} {STORAGE}")

    mount("/srv/copy")
    job = rig.start_job("migrate", "web", "--to", "h2")
    ended = lambda: [move for move in rig.ask("migrations", "--job", job) if move.get("reason")]
    reason = until(ended, "the refusal")[0]["reason"]
    assert "not on storage that both hosts share" in reason, reason
    rig.ferry("job", "cancel", job, check=False)
    mount(STORAGE)
    print("A copy of the disk was refused", flush=True)


def evacuate(rig):
    """The guest then goes back in hybrid mode."""
    guest = Guest(rig, "web", "10.88.0.1/16")
    guest.make_disk()
    (xml := rig.folder / "web.xml").write_text(guest.domain().replace(" cache='none'", ""))
    print(rig.ferry("vm", "create", "web", "--domain", xml, "--host", "h1"), flush=True)
    guest.await_boot()
    guest.serve()
    guest.check_host("h1")
    _check_that_a_copy_is_refused(rig)
    guest.evacuate_through_a_cut("h1", "h2", "postcopy")
    guest.check()
    guest.check_host("h2")
    guest.evacuate_through_a_cut("h2", "h1", "hybrid")
    guest.check()
    guest.delete()


def nest(rig):
    """A guest that could run VMs moves in hybrid mode by default, if QEMU's dirty log allows that."""
    guest = Guest(rig, "nest", "10.88.0.3/16")
    guest.make_disk()
    (xml := rig.folder / "nest.xml").write_text(guest.domain(svm="require"))
    print(rig.ferry("vm", "create", "nest", "--domain", xml, "--host", "h1"), flush=True)
    guest.await_boot()
    guest.serve()
    # Where the kernel tracks a VM, its host decides on the mode, and the key is absent.
    why_not = lambda: rig.ask("vm", "show", "nest").get("no_hybrid", "-")
    is_by_log = rig.mode_by_log == "hybrid"
    until(
        lambda: why_not() == "" if is_by_log else "QEMU 10" in why_not(), "its word on QEMU's log"
    )
    guest.evacuate_through_a_cut("h1", "h2", rig.mode_by_log, names_mode=False)
    guest.check()
    guest.delete()
