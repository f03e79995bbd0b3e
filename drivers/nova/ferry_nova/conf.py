"""The driver's options in nova.conf."""

import nova.conf
from keystoneauth1 import loading
from oslo_config import cfg

CONF = nova.conf.CONF
KEYSTONE = "ferry_keystone"  # the account with which it asks Nova's API for a migration

CONF.register_opts(
    [
        cfg.ListOpt("controllers", default=[], help="Each controller's API, as https://HOST:PORT"),
        cfg.StrOpt("ca_file", default="/etc/nova/ferry-ca.pem", help="The fleet's ca.pem"),
        cfg.StrOpt("token_file", default="/etc/nova/ferry.token", help="This host's token"),
        cfg.StrOpt("holds", default="/run/ferry-holds/nova", help="Under the agent's reboot-holds"),
        # Spares each disk an ACL. Off because a VM whose disk libvirt gives to root can't run after
        # its next stop (journal/running-domains.md). Set it as you would `ferry enrol --owners-stay`.
        cfg.BoolOpt("owners_stay", default=False, help="libvirt never changes a disk's owner"),
    ],
    group="ferry",
)
loading.register_auth_conf_options(CONF, KEYSTONE)
loading.register_session_conf_options(CONF, KEYSTONE)
loading.register_adapter_conf_options(CONF, KEYSTONE)
