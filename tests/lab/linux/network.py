"""The network between real VMs and their clients, which no fault touches.

    host: VM's tap -- bridge -- uplink == port -- switch (the clients' namespace and address)
"""

import itertools

from tests.lab import system

BRIDGE = "tenants"
CLIENTS = "clients"  # a network namespace
_PREFIX = 16


class TenantNetwork:
    def __init__(self, host_names):
        self._numbers = itertools.count(2)
        system.batch("ip", [f"netns add {CLIENTS}"])
        switch = [f"address add 10.200.0.1/{_PREFIX} dev {BRIDGE}"]
        for name in host_names:
            switch += [f"link add to-{name} type veth peer name uplink netns {name}"]
            switch += [f"link set to-{name} master {BRIDGE} up"]
        self._make_bridge(CLIENTS, switch)
        for name in host_names:
            self._make_bridge(name, [f"link set uplink master {BRIDGE} up"])

    def new_address(self):
        """IP/PREFIX for one more VM."""
        number = next(self._numbers)
        return f"10.200.{number // 256}.{number % 256}/{_PREFIX}"

    @staticmethod
    def _make_bridge(namespace, then):
        with system.inside(namespace):
            system.set_sysctl("net.bridge.bridge-nf-call-iptables", 0)
            system.set_sysctl("net.bridge.bridge-nf-call-arptables", 0)
            system.set_sysctl("net.ipv6.conf.default.disable_ipv6", 1)
            system.batch("ip", [f"link add {BRIDGE} up type bridge", *then])
