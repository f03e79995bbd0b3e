"""Nova, as the Watcher sees it."""

import functools
from collections.abc import Callable, Container
from typing import Any

from keystoneauth1 import exceptions, loading
from nova import context, exception, objects

from ferry_nova.conf import CONF, KEYSTONE
from ferry_nova.watcher import Instance

# From this version on the scheduler checks a host that is named. From 2.34 on its refusal would not
# be in the answer.
_MICROVERSION = "2.30"
_CLOSED_BY_FERRY = "Ferry has it as "  # begins the reason of a service that the driver has disabled


class Nova:
    def __init__(
        self, host: str, carried: Container[str], tell_placement: Callable[[Any, Any], None]
    ) -> None:
        self._host = host
        self._carried = carried
        self._tell_placement = tell_placement

    def instances(self) -> dict[str, Instance]:
        found = objects.InstanceList.get_by_host(context.get_admin_context(), self._host, [])
        return {each.name: Instance(each.uuid, each.task_state) for each in found}

    def is_deleted(self, uuid: str) -> bool:
        try:
            objects.Instance.get_by_uuid(context.get_admin_context(), uuid, [])
        except exception.InstanceNotFound:
            return True
        return False

    def is_carrying(self, uuid: str) -> bool:
        return uuid in self._carried

    def set_closed(self, state: str | None) -> None:
        """The libvirt driver's own way would also stop it from unmounting volumes.

        A service that somebody else has disabled is left as it is.
        """
        admin = context.get_admin_context()
        service = objects.Service.get_by_compute_host(admin, self._host)
        is_ours = (service.disabled_reason or "").startswith(_CLOSED_BY_FERRY)
        if service.disabled == bool(state) or (service.disabled and not is_ours):
            return
        service.disabled, service.disabled_reason = bool(state), state and _CLOSED_BY_FERRY + state
        service.save()
        self._tell_placement(admin, service)

    def ask_to_migrate(self, uuid: str, destination: str) -> str:
        """A compute service can't reach the scheduler, so this goes through Nova's API."""
        action = {"os-migrateLive": {"host": destination, "block_migration": "auto"}}
        try:
            self._api.post(
                f"/servers/{uuid}/action", json=action, microversion=_MICROVERSION, raise_exc=True
            )
        except exceptions.HttpError as error:
            return f"{error.message} {error.response.text if error.response is not None else ''}"
        return ""

    @functools.cached_property
    def _api(self) -> Any:
        auth = loading.load_auth_from_conf_options(CONF, KEYSTONE)
        session = loading.load_session_from_conf_options(CONF, KEYSTONE, auth=auth)
        return loading.load_adapter_from_conf_options(
            CONF, KEYSTONE, session=session, service_type="compute"
        )
