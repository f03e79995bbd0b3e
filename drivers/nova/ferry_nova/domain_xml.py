"""Fits a domain's XML to its destination.

Nova writes whole devices anew for a migration, and libvirt fills in what they lack. Ferry lets only
the host's side of a VM change, so only that is taken from what Nova has written.
"""

from collections.abc import Iterator
from xml.dom import minidom
from xml.dom.minidom import Element

# For each kind of element: the attributes and the children that join it to its host. These are among
# those of src/wire/domain_change.cc.
_HOSTS_SIDE: dict[str, tuple[list[str], list[str]]] = {
    "disk": (["type"], ["auth", "iotune", "source"]),
    "interface": (["type"], ["bandwidth", "filterref", "source", "target", "virtualport", "vlan"]),
    "graphics": (["listen"], ["listen"]),
    "serial": ([], ["log", "source"]),
    "console": ([], ["log", "source"]),
}


def with_hosts_side(offered: str, novas: str) -> str:
    """`novas` is what Nova has made of `offered`, so the two have their devices in one order."""
    ours, theirs = (minidom.parseString(xml).documentElement for xml in (offered, novas))
    assert ours is not None and theirs is not None
    _take(ours, theirs, [], ["cputune", "numatune"])
    for old, new in zip(_children(ours, "vcpu"), _children(theirs, "vcpu")):
        _take(old, new, ["cpuset"], [])
    for kind, (attributes, children) in _HOSTS_SIDE.items():
        for old, new in zip(_devices(ours, kind), _devices(theirs, kind), strict=True):
            _take(old, new, attributes, children)
    return str(ours.toxml())


def _children(parent: Element, name: str) -> list[Element]:
    return [
        node for node in parent.childNodes if isinstance(node, Element) and node.tagName == name
    ]


def _devices(domain: Element, kind: str) -> Iterator[Element]:
    for devices in _children(domain, "devices"):
        yield from _children(devices, kind)


def _take(ours: Element, theirs: Element, attributes: list[str], children: list[str]) -> None:
    for name in attributes:
        if theirs.hasAttribute(name):
            ours.setAttribute(name, theirs.getAttribute(name))
        elif ours.hasAttribute(name):
            ours.removeAttribute(name)
    for name in children:
        for old in _children(ours, name):
            ours.removeChild(old)
        for new in _children(theirs, name):
            ours.appendChild(new.cloneNode(True))
