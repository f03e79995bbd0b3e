"""The parts of Nova's driver that know nothing of Nova, against a scripted Ferry and under fake time."""

import pytest

from ferry_nova.api import Api, Refused, Unavailable
from ferry_nova.carrier import TIME_TO_FIND_A_MOVE_S, Carrier, Outcome
from ferry_nova.domain_xml import with_hosts_side
from ferry_nova.holds import Holds
from ferry_nova.notes import Note, Notes
from ferry_nova.watcher import LABEL, Instance, Watcher

pytestmark = pytest.mark.parallel
WAITING = {"id": "m", "job": "j", "vm": "web", "source": "a", "destination": "b"}
WAITING |= {"state": "preparing", "awaits_approval_by": "nova"}


class Ferry(Api):
    """Answers each path from `answers`, and keeps the changes that it is asked for."""

    def __init__(self, **answers):
        self.answers = {path.replace("_", "/"): answer for path, answer in answers.items()}
        self.changes = []
        self.is_down = False

    def call(self, method, path, body=None, key=""):
        if self.is_down:
            raise Unavailable("down")
        path = path.split("?")[0]
        if method != "GET":
            self.changes.append((path, body))
        answer = self.answers.get(path, Refused(404, path) if method == "GET" else {})
        if isinstance(answer, Exception):
            raise answer
        return {"items": answer} if isinstance(answer, list) else answer


class Clock:
    now = 0

    def __call__(self):
        return self.now


def carrier_for(ferry, move="", save=lambda note: None, clock=None):
    note = Note("uuid", "g", "a", "b", "key", {}, move)
    return Carrier(ferry, note, save, str.upper, lambda move: None, clock or Clock())


def test_a_move_is_noted_before_it_is_approved():
    ferry = Ferry(migrations=[WAITING], migrations_m=WAITING, migrations_m_offer={"domain": "xml"})
    saved = []
    carrier = carrier_for(ferry, save=lambda note: saved.append((note.move, list(ferry.changes))))
    assert carrier.step() is carrier.step() is None
    assert saved == [("m", [])]
    assert ferry.changes[-1] == ("migrations/m/approve", {"domain": "XML"})


def test_a_move_that_cannot_be_noted_is_not_approved():
    def save(note):
        raise OSError("the disk is full")

    ferry = Ferry(migrations=[WAITING], migrations_m=WAITING)
    carrier = carrier_for(ferry, save=save)
    assert carrier.step() is carrier.step() is None
    assert ferry.changes == []


def test_novas_choice_of_a_host_wins():
    ferry = Ferry(migrations=[WAITING | {"destination": "c"}])
    carrier_for(ferry).step()
    [(path, body)] = ferry.changes
    assert (path, body["prefer"]) == ("migrations/m/refuse", ["b"])


def test_a_silent_ferry_is_given_up_on_only_before_a_move_is_noted():
    ferry, clock = Ferry(), Clock()
    ferry.is_down = True
    before, after = carrier_for(ferry, clock=clock), carrier_for(ferry, "m", clock=clock)
    after.wants_abort = True
    assert before.step() is None
    clock.now = 100 * TIME_TO_FIND_A_MOVE_S
    assert (before.step(), after.step()) == (Outcome.STAYED, None)


def test_an_abort_that_comes_too_late_is_an_arrival():
    ferry = Ferry(migrations_m=WAITING, migrations_m_abort=Refused(409, "handed over"))
    carrier = carrier_for(ferry, "m")
    carrier.wants_abort = True
    assert carrier.step() is None
    assert ferry.changes == [("migrations/m/abort", None)]
    ferry.answers["migrations/m"] = {"id": "m", "state": "completed"}
    assert carrier.step() == Outcome.ARRIVED


@pytest.mark.parametrize(
    "state, host, outcome",
    [
        ("running", "a", Outcome.STAYED),
        ("running", "b", Outcome.ARRIVED),
        ("unknown", "a", None),
        ("presumed_lost", "b", None),
        ("lost", "b", Outcome.LOST),
    ],
)
def test_a_forgotten_move_is_judged_by_its_guest(state, host, outcome):
    assert carrier_for(Ferry(vms_g={"state": state, "host": host}), "m").step() == outcome


def test_notes_outlast_their_writer(tmp_path):
    Notes(tmp_path).save(note := Note("uuid", "g", "a", "b", "key", {"x": [1]}, "m"))
    assert Notes(tmp_path).all() == [note]
    Notes(tmp_path).remove(note)
    assert Notes(tmp_path).all() == []


def test_a_hold_ends_with_its_migration_and_outlasts_only_the_service(tmp_path):
    held = lambda: sorted(path.name for path in tmp_path.iterdir())
    holds = Holds(tmp_path, [])
    with holds.during("done"):
        assert held() == ["done"]
    for instance, error in ("failed", OSError), ("noted", SystemExit), ("unnoted", SystemExit):
        with pytest.raises(error), holds.during(instance):
            raise error
    assert held() == ["noted", "unnoted"]
    Holds(tmp_path, ["noted", "before a reboot"])
    assert held() == ["before a reboot", "noted"]


class Cloud:
    def __init__(self, refusal="", task=None):
        self.refusal, self.task, self.asked = refusal, task, []

    def instances(self):
        return {"web": Instance("uuid", self.task)}

    def is_carrying(self, uuid):
        return False

    def is_deleted(self, uuid):
        return uuid != "uuid"

    def ask_to_migrate(self, uuid, destination):
        self.asked.append(destination)
        return self.refusal


def watcher_for(ferry, cloud):
    return Watcher(ferry, cloud, "a", owners_stay=False, clock=Clock())


def test_novas_refusal_is_passed_on():
    ferry = Ferry(migrations=[WAITING])
    watcher_for(ferry, Cloud("No valid\nhost")).answer_moves()
    assert ferry.changes == [("migrations/m/refuse", {"reason": "No valid host"})]


def test_nova_is_asked_once_and_its_failure_is_a_refusal():
    watcher = watcher_for(ferry := Ferry(migrations=[WAITING]), cloud := Cloud())
    watcher.answer_moves()
    cloud.task = "migrating"
    watcher.answer_moves()
    assert ferry.changes == []
    cloud.task = None
    watcher.answer_moves()
    assert (cloud.asked, ferry.changes[0][0]) == (["b"], "migrations/m/refuse")


def test_the_job_of_a_migration_that_has_failed_does_not_begin_another():
    ferry = Ferry(migrations=[WAITING], jobs_j={"kind": "migrate", "created_by": "a"})
    watcher_for(ferry, cloud := Cloud()).answer_moves()
    assert (cloud.asked, ferry.changes) == ([], [("jobs/j/cancel", None)])


OFF = {"id": "web", "uid": "g", "uuid": "uuid", "state": "shut_down", "labels": ["tier=db", LABEL]}


def test_a_restarted_instance_keeps_its_labels():
    watcher_for(ferry := Ferry(vms=[OFF]), Cloud()).tend_guests(["web", "not-novas"])
    [(path, body)] = ferry.changes
    assert (path, body["domains"], body["labels"]) == ("enrolments", "web", ["tier=db", LABEL])


def test_a_released_instance_is_left_alone():
    watcher_for(ferry := Ferry(vms=[OFF | {"released": True}]), Cloud()).tend_guests(["web"])
    assert ferry.changes == []


@pytest.mark.parametrize("state, changes", [("shut_down", [("vms/g", None)]), ("running", [])])
def test_a_deleted_instances_guest_goes_only_once_it_is_off(state, changes):
    ferry = Ferry(vms=[OFF | {"uuid": "gone", "state": state}])
    watcher_for(ferry, Cloud()).tend_guests([])
    assert ferry.changes == changes


def test_only_the_hosts_side_is_taken_from_novas_xml():
    domain = '<domain><metadata><n:i xmlns:n="u"/></metadata><devices>{}</devices></domain>'.format
    ours = '<interface type="bridge"><alias name="net0"/><source bridge="old"/></interface>'
    novas = '<interface type="ethernet"><target dev="tap1"/><driver queues="2"/></interface>'
    fitted = '<interface type="ethernet"><alias name="net0"/><target dev="tap1"/></interface>'
    assert with_hosts_side(domain(ours), domain(novas)) == domain(fitted)


def test_nova_has_the_host_closed_for_as_long_as_ferry_has():
    ferry, cloud, closings = Ferry(), Cloud(), []
    cloud.set_closed = closings.append
    watcher = watcher_for(ferry, cloud)
    for state in "in_service", "in_service", "draining", "patching", "in_service", "unreachable":
        ferry.answers["hosts/a"] = {"state": state, "cell": "c"}
        watcher.look_at_host()
    assert closings == [None, "draining", "patching", None]  # the last service may have closed it
