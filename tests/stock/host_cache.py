"""A running guest whose disk on NFS goes through its host's cache moves there and back. Each
destination's own cache has the disk's old contents. A checkpoint follows the guest."""

from tests.stock.enrolment import bring_under_ferry
from tests.stock.guest import Guest, until
from tests.stock.rig import HOSTS, Rig

# In one go, since a client drops its cache of a file that has changed when that is opened again.
_READ_AND_COUNT_PAGES = """python3 - {} <<'END'
import ctypes, mmap, sys
with open(sys.argv[1], "rb") as file:
    mapped = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
    file.read()
    pages = (ctypes.c_ubyte * -(-len(mapped) // mmap.PAGESIZE))()
    start = ctypes.byref(ctypes.c_char.from_buffer(mapped))
    ctypes.CDLL(None).mincore(start, ctypes.c_size_t(len(mapped)), pages)
    print(sum(page & 1 for page in pages))
END"""


def _fill_cache(rig: Rig, host: str, disk: str) -> None:
    script = _READ_AND_COUNT_PAGES.format(disk)
    pages = until(lambda: int(rig.shell(host, script)), f"{host} to cache the disk")
    print(f"{host} has {pages} pages of the disk in its cache", flush=True)


def host_cache(rig: Rig) -> None:
    guest = Guest(rig, "cached", "10.88.0.5/16")
    guest.make_disk()
    xml = guest.domain().replace("cache='none'", "cache='writeback'")
    rig.shell("h1", f"virsh define /dev/stdin <<'END'\n{xml}\nEND\nvirsh start cached")
    guest.await_boot()
    rig.shell("h1", "virsh checkpoint-create-as cached monday")
    guest.serve()
    bring_under_ferry(rig, guest)
    _move_there_and_back(rig, guest)


def _move_there_and_back(rig: Rig, guest: Guest) -> None:
    assert "cache='writeback'" in rig.shell("h1", "virsh dumpxml cached")
    for source, destination, mode in ("h1", "h2", rig.mode_by_log), ("h2", "h1", "hybrid"):
        _fill_cache(rig, destination, guest.disk)
        guest.evacuate_through_a_cut(source, destination, mode, names_mode=False)
        guest.check()
        assert "cache='none'" in rig.shell(destination, "virsh dumpxml cached")
        assert "cache='writeback'" in rig.shell(destination, "virsh dumpxml --inactive cached")
        sized = "virsh checkpoint-dumpxml cached monday --no-domain --size"
        until(lambda: " size=" in rig.shell(destination, sized, check=False), "its checkpoint")
    guest.delete()
    rig.shell("c1", f"qemu-img check {guest.disk}")
    seen = {rig.shell(name, f"cksum {guest.disk}") for name in ("c1", *HOSTS)}
    assert len(seen) == 1, seen
