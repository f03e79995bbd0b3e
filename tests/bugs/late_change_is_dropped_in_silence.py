"""libvirt confirms a change on the source while its VM is stopped for a handover. The move completes, and nothing keeps it or says so.

One VM gets a new definition and a new live title. Each must be in a file that the agent names, and its counter must rise.
Another gets no change, and one more gets them in a handover that is refused. Neither may be reported.

Breaks P96. Cause: the source did not look at the domain again, or only every 10 s, and then told nobody.
"""

from libvirt_rig import *


def check():
    bed = LinuxAgents(hold=["handover"])
    late_files = lambda: sorted(bed.a.data_dir.glob("definitions/*.late-*.xml"))

    def hand_over(changes, is_refused=False):
        vm, held = bed.create_tiny(nic=True), []
        bed.virsh_shows(vm)
        xml = vm.virsh("dumpxml", "--inactive").replace("</name>", "</name><title>next</title>", 1)
        (path := sandbox.ROOT / "new.xml").write_text(xml)
        bed.holds.on_hold = held.append
        move = bed.move(vm, mode=MODE.upper())
        until(lambda: held, "the handover", 120)
        if changes:
            assert "error" not in vm.virsh("desc", "--live", "--title", "now")
            assert bed.a.libvirt.virsh("define", path) == ""
        is_kept = within(60 if changes else 1, lambda: len(late_files()) == 2)
        with bed.b.on_its_network():
            system.batch("ip", [f"link set tenants {'down' if is_refused else 'up'}"])
        bed.holds.on_hold = lambda one: one.release()
        held[0].release()
        assert result_of(move)[0] == ("ABORTED" if is_refused else "COMPLETED")
        with bed.b.on_its_network():
            system.batch("ip", ["link set tenants up"])
        return vm, is_kept

    hand_over(changes=False)
    assert not late_files(), "a domain that nobody had changed is reported"
    vm, is_kept = hand_over(changes=True)
    if not is_kept:
        return "`virsh desc` and `virsh define` succeeded, the move is COMPLETED, and no file keeps them"
    told = bed.feed.wait("change_left_behind", 60, vm=vm.name)
    definition, live = late_files()
    assert told["files"].split() == [str(definition), str(live)], told
    assert "<title>next" in definition.read_text() and "<title>now" in live.read_text()
    definition.unlink(), live.unlink()

    vm, is_kept = hand_over(changes=True, is_refused=True)
    assert is_kept
    until(lambda: not late_files(), "the source to drop files that it no longer needs", 60)
    assert "<title>next" in vm.virsh("dumpxml", "--inactive")
    assert "<title>now" in vm.virsh("dumpxml")
    assert int(bed.a.ask()["counters"]["changes_left_behind"]) == 1


run(check)
