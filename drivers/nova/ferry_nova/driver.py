"""Nova's libvirt driver, with Ferry in the place of libvirt's live migration. It is for Nova 26."""

import collections
import functools
import json
import re
import time
import types
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeGuard

from nova import context as contexts
from nova import exception, objects, utils
from nova.compute import power_state
from nova.objects import base
from nova.virt.libvirt import driver, guest, imagebackend, migration
from nova.virt.libvirt import utils as libvirt_utils
from oslo_log import log

from ferry_nova.api import Api, Json, Refused, Unavailable, is_running
from ferry_nova.carrier import Carrier, Outcome
from ferry_nova.cloud import Nova
from ferry_nova.conf import CONF
from ferry_nova.domain_xml import with_hosts_side
from ferry_nova.holds import Holds
from ferry_nova.notes import Note, Notes
from ferry_nova.watcher import LABEL, Watcher

LOG = log.getLogger(__name__)
TIME_TO_ABORT_S = 60
TIME_TO_HEAR_OF_AN_END_S = 15  # as when a resize has just stopped the VM on another host
PROGRESS_INTERVAL_S = 5
# Between looks at Ferry: while the host is closed or a domain has just started, and otherwise.
BUSY_INTERVAL_S, IDLE_INTERVAL_S, BUSY_AFTER_A_START_S = 1, 5, 30
_ENDED = "completed", "failed", "cancelled", "error"
_FERRYS_EMULATOR = re.compile("<emulator>[^<]*/ferry-emulator</emulator>")


class FerryDriver(driver.LibvirtDriver):
    def __init__(self, virtapi: Any, read_only: bool = False) -> None:
        super().__init__(virtapi, read_only)
        self._carriers: dict[str, Carrier] = {}  # by the instance's UUID
        self._threads: list[Any] = []
        self._busy_until = 0.0

    @property
    def _manager(self) -> Any:
        return self.virtapi._compute

    # Its start and end.

    def init_host(self, host: str) -> None:
        super().init_host(host)
        if not CONF.ferry.controllers:
            raise exception.InvalidConfiguration("[ferry] controllers must name Ferry's API")
        self._name = host
        self._ferry = Api(CONF.ferry.controllers, CONF.ferry.ca_file, CONF.ferry.token_file)
        self._notes = Notes(Path(CONF.state_path, "ferry", host))
        self._holds = Holds(Path(CONF.ferry.holds), [note.instance for note in self._notes.all()])
        self._take_up_migrations()
        cloud = Nova(host, self._carriers, self._update_compute_provider_status)
        watcher = Watcher(self._ferry, cloud, host, CONF.ferry.owners_stay)
        tend = lambda: watcher.tend_guests(watcher.look_at_host())
        for task in tend, watcher.answer_moves:
            self._threads.append(utils.spawn(self._repeat, task, watcher))

    def cleanup_host(self, host: str) -> None:
        while self._threads:
            self._threads.pop().kill()
        super().cleanup_host(host)

    def _repeat(self, task: Callable[[], None], watcher: Watcher) -> None:
        while True:
            try:
                task()
            except (Unavailable, Refused) as error:
                LOG.warning("Ferry does not answer as it should: %s", error)
            except Exception:
                LOG.exception("Can't keep Nova and Ferry in step")
            is_busy = watcher.is_closed or time.monotonic() < self._busy_until
            time.sleep(BUSY_INTERVAL_S if is_busy else IDLE_INTERVAL_S)

    def _take_up_migrations(self) -> None:
        """Ferry's moves outlast this service. Nova is about to call every migration that it finds a
        failure, and to keep this host in the record. It has no hook for that."""
        notes = self._notes.all()
        taken_up = {note.instance for note in notes}
        reset = self._manager._reset_live_migration

        def reset_unless_taken_up(context: Any, instance: Any) -> None:
            if instance.uuid not in taken_up:
                reset(context, instance)

        self._manager._reset_live_migration = reset_unless_taken_up
        for note in notes:
            context = contexts.get_admin_context(read_deleted="yes")
            instance = objects.Instance.get_by_uuid(context, note.instance)
            data, volumes = (
                base.NovaObject.obj_from_primitive(note.novas_data[key], context)
                for key in ("migrate_data", "volumes")
            )
            data.migration = objects.Migration.get_by_id(context, data.migration.id)
            carrier = self._carriers[note.instance] = self._carrier(context, instance, data, note)
            thread = utils.spawn(self._held, self._go_on, context, instance, data, volumes, carrier)
            self._threads.append(thread)

    def _held(self, work: Callable[..., None], context: Any, instance: Any, *more: Any) -> None:
        """Nova's last steps come after the VM has left, and a reboot would put them off."""
        with self._holds.during(instance.uuid):
            work(context, instance, *more)

    def _go_on(
        self, context: Any, instance: Any, data: Any, volumes: Any, carrier: Carrier
    ) -> None:
        manager = self._manager
        finish = functools.partial(manager._post_live_migration_update_host, source_bdms=volumes)
        roll_back = functools.partial(manager._rollback_live_migration, source_bdms=volumes)
        while not manager.rt.compute_nodes:  # Nova's last steps need a service that has started
            time.sleep(BUSY_INTERVAL_S)
        try:
            if data.migration.status not in _ENDED:
                return self._carry(context, instance, data, carrier, finish, roll_back)
            if data.migration.status == "completed":  # Nova does this one step later
                manager._delete_allocation_after_move(context, instance, data.migration)
        except Exception:
            # As Nova does when a driver's live_migration() fails.
            LOG.exception("Live migration failed", instance=instance)
            manager._set_migration_status(data.migration, "error")
            instance.refresh()
            manager._set_instance_obj_error_state(instance, clean_task_state=True)
        self._forget(carrier)

    # Live migration.

    def pre_live_migration(
        self,
        context: Any,
        instance: Any,
        block_device_info: Any,
        network_info: Any,
        disk_info: str | None,
        migrate_data: Any,
    ) -> Any:
        """On the destination. Nova makes empty disks for libvirt to fill, in a folder that it has
        just made. Ferry overwrites no file, so those go again. The bases that Nova fetched stay."""
        data = super().pre_live_migration(
            context, instance, block_device_info, network_info, disk_info, migrate_data
        )
        if not (disk_info and data.block_migration) or data.is_shared_instance_path:
            return data
        vm = self._ferry.guest_of(instance.name, instance.uuid)
        if _is_ferrys(vm) and not self._obstacle_to(instance, vm, data):
            folder = Path(libvirt_utils.get_instance_path_at_destination(instance, data))
            for disk in json.loads(disk_info):
                (folder / Path(disk["path"]).name).unlink(missing_ok=True)
        return data

    def _live_migration(self, context: Any, instance: Any, *more: Any) -> None:
        self._held(self._migrate, context, instance, *more)

    def _migrate(
        self,
        context: Any,
        instance: Any,
        dest: str,
        post_method: Any,
        recover_method: Any,
        block_migration: bool,
        migrate_data: Any,
    ) -> None:
        try:
            vm = self._guest_to_move(instance, migrate_data)
        except (Unavailable, Refused, exception.MigrationPreCheckError) as error:
            LOG.error("Ferry can't move it: %s", error, instance=instance)
            return recover_method(context, instance, dest, migrate_data)
        if vm is None:
            return super()._live_migration(
                context, instance, dest, post_method, recover_method, block_migration, migrate_data
            )
        data = {
            "migrate_data": migrate_data.obj_to_primitive(),
            "volumes": post_method.keywords["source_bdms"].obj_to_primitive(),
        }
        note = Note(instance.uuid, vm["uid"], self._name, dest, migrate_data.migration.uuid, data)
        self._notes.save(note)
        carrier = self._carriers[instance.uuid] = self._carrier(
            context, instance, migrate_data, note
        )
        self._carry(context, instance, migrate_data, carrier, post_method, recover_method)

    def _guest_to_move(self, instance: Any, data: Any) -> Json | None:
        """None if libvirt is to migrate it, which it can while the VM has the QEMU that it started."""
        vm = self._ferry.guest_of(instance.name, instance.uuid)
        if not _is_ferrys(vm):
            return None
        obstacle = self._obstacle_to(instance, vm, data)
        if obstacle and vm.get("foreign_qemu"):
            LOG.info("libvirt will migrate it, since %s", obstacle, instance=instance)
            return None
        if obstacle:
            raise exception.MigrationPreCheckError(reason=obstacle)
        if LABEL not in vm.get("labels", []):
            self._ferry.call("POST", f"vms/{vm['uid']}/labels", {"set": [LABEL]})
        return vm

    def _obstacle_to(self, instance: Any, vm: Json, data: Any) -> str:
        if vm.get("unmovable") or not data.block_migration:
            return str(vm.get("unmovable", ""))
        if not vm.get("pool"):
            return "its disks are not shared, and are in none of its agent's pools"
        has_scratch_disk = instance.flavor.swap or instance.flavor.ephemeral_gb
        if has_scratch_disk and self.image_backend.backend() is imagebackend.Qcow2:
            return "each host formats a base of its own for a swap or ephemeral disk"
        return ""

    def _carrier(self, context: Any, instance: Any, data: Any, note: Note) -> Carrier:
        fit = functools.partial(self._fit_to_destination, instance, data)
        progress = _Progress(context, instance, data.migration, self._manager.network_api)
        return Carrier(self._ferry, note, self._notes.save, fit, progress.note)

    def _carry(
        self, context: Any, instance: Any, data: Any, carrier: Carrier, finish: Any, roll_back: Any
    ) -> None:
        dest = carrier.note.destination
        # Nova's "force complete" is noted there. Ferry goes on to post-copy by itself.
        self.active_migrations[instance.uuid] = collections.deque()
        ports = []
        if CONF.serial_console.enabled and not carrier.note.move:
            ports = list(self._get_serial_ports_from_guest(self._host.get_guest(instance)))
        outcome = carrier.run()
        LOG.info("Ferry's move: %s %s", outcome.name, carrier.reason, instance=instance)
        try:
            if outcome == Outcome.LOST:
                raise exception.MigrationError(reason=f"Ferry has lost the VM: {carrier.reason}")
            if outcome == Outcome.STAYED:
                status = "cancelled" if carrier.wants_abort else "failed"
                try:
                    roll_back(context, instance, dest, data, migration_status=status)
                except exception.UnexpectedDeletingTaskStateError:  # in its last step
                    self._manager._set_migration_status(data.migration, status)
            else:
                for address, port in ports:
                    driver.serial_console.release_port(host=address, port=port)
                finish(context, instance, dest, data.block_migration, data)
                self._record_arrival(context, instance, data.migration)
        except Exception:
            self._forget(carrier)
            raise
        self._forget(carrier)  # not if this service is ending, since the next must go on

    def _record_arrival(self, context: Any, instance: Any, record: Any) -> None:
        """Nova leaves that to the destination, and only logs its failure. That comes if the
        destination's service is down, or if a deletion has begun meanwhile."""
        try:
            latest = objects.Instance.get_by_uuid(context, instance.uuid)
        except exception.InstanceNotFound:
            return
        if latest.host != self._name:
            return
        latest.apply_migration_context()
        latest.drop_migration_context()
        latest.host, latest.node, latest.progress = record.dest_compute, record.dest_node, 0
        if latest.task_state == "migrating":
            latest.task_state = None
        latest.save()

    def _forget(self, carrier: Carrier) -> None:
        self._notes.remove(carrier.note)
        self._carriers.pop(carrier.note.instance, None)
        self.active_migrations.pop(carrier.note.instance, None)

    def _fit_to_destination(self, instance: Any, data: Any, xml: str) -> str:
        """With the arguments that Nova's own _live_migration_operation() gives."""
        vif_config = None
        if "vifs" in data and data.vifs:
            vif_config = functools.partial(
                self.vif_driver.get_config,
                instance=instance,
                image_meta=instance.image_meta,
                flavor=instance.flavor,
                virt_type=CONF.libvirt.virt_type,
            )
        domain = types.SimpleNamespace(get_xml_desc=lambda **_: xml)
        novas = migration.get_updated_guest_xml(
            instance, domain, data, self._get_volume_config, get_vif_config=vif_config
        )
        return with_hosts_side(xml, novas)

    def live_migration_abort(self, instance: Any) -> None:
        if carrier := self._carriers.get(instance.uuid):
            carrier.wants_abort = True
        else:
            super().live_migration_abort(instance)

    def get_info(self, instance: Any, use_cache: bool = True) -> Any:
        """Ferry has libvirt show a VM as asleep while it holds it, and Nova would stop such a VM."""
        info = super().get_info(instance, use_cache)
        if info.state == power_state.SUSPENDED:
            info.state = power_state.PAUSED
        return info

    # Every stop, hard reboot, resize and deletion passes through the first of these, and every
    # start through the second.

    def _destroy(self, instance: Any) -> None:
        # On any other host Nova clears away a copy that is not the VM.
        if instance.host == self._name and (why := self._why_not_here(instance)):
            # After any other error a deletion would go on to remove the VM's ports.
            raise exception.InstancePowerOffFailure(reason=why)
        super()._destroy(instance)

    def _create_guest(self, context: Any, xml: str, instance: Any, *more: Any, **keys: Any) -> Any:
        if why := self._why_not_here(instance):
            raise exception.InstancePowerOnFailure(reason=why)
        if not self._is_saved(instance):  # Nova ends a rescue with the XML that the VM had
            xml = _FERRYS_EMULATOR.sub("", xml)
        self._busy_until = time.monotonic() + BUSY_AFTER_A_START_S
        return super()._create_guest(context, xml, instance, *more, **keys)

    def _is_saved(self, instance: Any) -> bool:
        try:
            return bool(self._host.get_guest(instance)._domain.hasManagedSaveImage())
        except exception.InstanceNotFound:
            return False

    def resume(self, context: Any, instance: Any, *more: Any, **keys: Any) -> None:
        """Nova removes the saved memory after a restore that fails, so this asks first."""
        if why := self._why_no_restore(instance) or self._why_not_here(instance):
            # This leaves it suspended, and not in ERROR.
            raise exception.InstanceFaultRollback(exception.InstancePowerOnFailure(reason=why))
        super().resume(context, instance, *more, **keys)

    def _why_no_restore(self, instance: Any) -> str:
        if not _FERRYS_EMULATOR.search(self._host.get_guest(instance).get_xml_desc()):
            return ""
        try:
            state = self._ferry.call("GET", f"hosts/{self._name}")["state"]
        except (Unavailable, Refused) as error:
            return f"Ferry can't allow its restore: {error}"
        is_open = state in ("in_service", "cordoned", "draining")
        return "" if is_open else f"Ferry allows no restore on a host that is {state}"

    def resume_state_on_host_boot(
        self, context: Any, instance: Any, *more: Any, **keys: Any
    ) -> None:
        if instance.uuid not in self._carriers:
            super().resume_state_on_host_boot(context, instance, *more, **keys)

    def _why_not_here(self, instance: Any) -> str:
        """Without this, Nova would start a second copy, or erase the disks of a VM that runs."""
        if carrier := self._carriers.get(instance.uuid):
            carrier.wants_abort = True
            # Nova's part must end too, or it would give allocations to an instance that has gone.
            if not _within(TIME_TO_ABORT_S, lambda: instance.uuid not in self._carriers):
                return "Ferry is moving this instance: try again later"
            if carrier.outcome == Outcome.ARRIVED:
                return "Ferry has just moved this instance: try again"
        if not _within(TIME_TO_HEAR_OF_AN_END_S, lambda: not self._runs_elsewhere(instance)):
            return f"Ferry has {instance.name} running on another host"
        return ""

    def _runs_elsewhere(self, instance: Any) -> bool:
        """Only a VM that was moved without the label can, so Nova need not stop while Ferry is down."""
        try:
            vm = self._ferry.guest_of(instance.name, instance.uuid)
        except (Unavailable, Refused) as error:
            LOG.warning("Ferry can't say where it runs: %s", error, instance=instance)
            return False
        return vm is not None and is_running(vm) and vm["host"] != self._name


class _Progress:
    """Tells Nova how a move goes."""

    def __init__(self, context: Any, instance: Any, record: Any, network: Any) -> None:
        self._context, self._instance, self._record = context, instance, record
        self._network = network
        self._save_at = 0.0

    def note(self, move: Json) -> None:
        try:
            self._note(move)
        except Exception:
            LOG.exception("Can't record the progress of its move", instance=self._instance)

    def _note(self, move: Json) -> None:
        # The VM now runs on the destination, and needs its ports there. Nova does the same at
        # libvirt's event for post-copy.
        if move["state"] == "postcopy" and self._record.status == "running":
            self._network.migrate_instance_start(self._context, self._instance, self._record)
            self._record.status = "running (post-copy)"
            self._record.save()
        total = int(move.get("bytes_total", 0))
        if total == 0 or time.monotonic() < self._save_at:
            return
        self._save_at = time.monotonic() + PROGRESS_INTERVAL_S
        done = min(int(move.get("bytes_done", 0)), total)
        left = total - done
        info = guest.JobInfo(memory_total=total, memory_processed=done, memory_remaining=left)
        migration.save_stats(self._instance, self._record, info, 100 * left // total)


def _is_ferrys(vm: Json | None) -> TypeGuard[Json]:
    return vm is not None and vm["state"] not in ("shut_down", "failed")


def _within(seconds: float, is_so: Callable[[], bool]) -> bool:
    give_up_at = time.monotonic() + seconds
    while not is_so():
        if time.monotonic() > give_up_at:
            return False
        time.sleep(0.25)
    return True
