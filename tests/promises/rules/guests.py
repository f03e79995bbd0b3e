"""Rules on what the API says of guests."""

import math

from tests.promises.history import (
    after_first,
    at_rest,
    between,
    done,
    every_view,
    last_done,
    maybe_there,
    outlasts_a_lost_store,
    ran,
    rivals,
    there,
)
from tests.promises.judging import each, rule


@rule(24, beyond_the_store=True)
def a_name_has_one_guest(h):
    for name in each(h, (name for name in h.requests if len(h.calls["create", name]) > 1)):
        boots = [life for life in h.lives[name] if not life["incoming"]]
        for second in boots[1:]:
            if not h.called_dead(name) and any(
                ran(life) and life["created"] < second["created"] < life["last_access"]
                for life in h.lives[name]
            ):
                yield "a repeated creation made a second guest", f"{name} at {h.at(second['created'])}"


@rule(24, beyond_the_store=True)
def a_late_creation_makes_no_guest(h):
    for name, lives in list(h.lives.items()):
        deletion = min(
            (c["answered"] for c in h.calls["delete", name] if done(c)), default=math.inf
        )
        for life in each(h, (life for life in lives if not life["incoming"])):
            if (
                life["created"] > deletion + 1
                and life is not lives[0]
                and not between(h.calls["create", name], deletion, life["created"])
            ):
                yield "a deleted guest was created again, though nobody asked", f"{name} at {h.at(life['created'])}"


@rule(25)
def a_created_guest_is_found(h):
    for uid, views in h.views["vm"].items():
        name, first = h.name_of[uid], min(view.answered for view in views)
        replaced = list(h.name_of.values()).count(name) > 1
        for call in h.missing("vm", uid, name):
            if (
                call["asked"] > first
                and not replaced
                and not h.deletion_asked(name, call["answered"])
            ):
                yield "a guest that nobody deleted is missing", f"{name} at {h.at(call['asked'])} by {call['via']}"
        for view in each(h, views):
            steps = not replaced and any(
                life["last_access"] > view.answered for life in h.lives[name]
            )
            if view.item["state"] == "failed" and steps and not h.called_dead(name):
                yield "a guest that is shown as failed runs", f"{name} {h.told(view)}"


@rule(26, beyond_the_store=True)
def a_guest_keeps_its_facts(h):
    for uid, view in each(h, every_view(h, "vm")):
        request = h.requests.get(h.name_of[uid], {})
        if "domain" in request:
            request = request | {"memory_mib": 256, "vcpus": 1}
        item = dict(view.item)
        if between(h.calls["label", uid], 0, view.answered):  # P95 judges that label
            item["labels"] = [one for one in item.get("labels", []) if not one.startswith("mark=")]
        if between(h.calls["tag", uid], 0, view.answered):  # and P250 those
            item["labels"] = [one for one in item.get("labels", []) if not one.startswith("tag")]
        if any(
            item.get(key) != request.get(key)
            for key in ("id", "memory_mib", "vcpus", "labels", "anti_affinity", "host_selector")
        ):
            yield "a guest is not as it was created", f"{h.name_of[uid]} {h.told(view)}: {view.item}"


def deletions(h, uid):
    """Those that can only have meant this guest."""
    name = h.name_of[uid]
    return [
        c
        for c in h.calls["delete", name]
        if uid in c["path"] or (c["via"] == "cli" and list(h.name_of.values()).count(name) == 1)
    ]


@rule(27)
def a_deletion_is_carried_out(h):
    for uid, views in h.views["vm"].items():
        for call in each(
            h, sorted(filter(done, deletions(h, uid)), key=lambda c: c["answered"])[:1]
        ):
            gone = min(
                (c["asked"] for c in h.missing("vm", uid) if c["asked"] > call["asked"]),
                default=math.inf,
            )
            for view in views:
                if (
                    call["answered"] < view.asked < gone
                    and view.item["state"] != "deleting"
                    and call["via"] != "cli"
                    and not h.called_dead(h.name_of[uid], view.answered)
                ):
                    yield "an acknowledged deletion was forgotten", f"{h.name_of[uid]} was deleted at {h.at(call['answered'])}, and is {view.item['state']} {h.told(view)}"


@rule(28)
def a_deleted_guest_stays_gone(h):
    for uid, views in h.views["vm"].items():
        name, first = h.name_of[uid], min(view.answered for view in views)
        gone = min(
            (c["answered"] for c in h.missing("vm", uid) if c["asked"] > first), default=None
        )
        if not gone or not between(deletions(h, uid), 0, gone) or h.called_dead(name):
            continue
        for view in each(h, [v for v in views if v.asked > gone] or [None]):
            if view:
                yield "a deleted guest came back", f"{name} was gone at {h.at(gone)}, and is {view.item['state']} {h.told(view)}"
        if not h.booted_twice(name) and any(life["last_access"] > gone for life in h.lives[name]):
            yield "a deleted guest ran on", f"{name} was gone at {h.at(gone)}"


@rule(29, beyond_the_store=True)
def a_guest_is_where_it_is_shown(h):
    for uid, view in every_view(h, "vm"):
        vm, name = view.item, h.name_of[uid]
        if (
            vm["state"] not in ("running", "migrating")
            or h.booted_twice(name)
            or not vm.get("generation")
        ):
            continue
        h.counted()
        own = [
            life
            for life in h.lives[name]
            if (life["host"], life["generation"]) == (vm["host"], vm["generation"])
            and life["created"] < view.answered
        ]
        if not own:
            yield "a guest is shown where it never was", f"{name} on {vm['host']} {h.told(view)}"
        elif vm["state"] == "running" and not any(
            maybe_there(life, view.asked - 10, view.answered) for life in own
        ):
            yield "a guest that has no process is shown as running", f"{name} on {vm['host']} {h.told(view)}"
        elif vm["state"] == "running" and any(
            life["generation"] > vm["generation"] and life["runs"][0][0] < view.asked
            for life in h.line(name)
        ):
            yield "a guest is shown as running on a host that it has left", f"{name} on {vm['host']} {h.told(view)}"
    shown = {name: vms for name, _, vms in at_rest(h)}
    for process in h.rest["processes"]:
        vms = shown.get(process["vm"], [])
        right = any(
            (vm["state"], vm["host"], vm["generation"])
            == ("running", process["host"], process["generation"])
            for vm in vms
        )
        if not right and (process["steps"] or not any(vm["state"] == "lost" for vm in vms)):
            yield "at rest, a process is not in the listing", f"{process['vm']} on {process['host']} is shown as {[vm['state'] for vm in vms]}"


def is_only_in_a_backup(h, first, view):
    """A backup was restored between the two views, and no running machine can have a record of the death.

    That is so if the guest's last host has lost its disk since, or has no power. Or it lost power before
    it could note the guest as a resident, and no calm has let a leader tell it of the death.
    """

    def was_resident(life, time):
        moves = (views[-1].item for views in h.views["migration"].values())
        return life["created"] < time - 5 and not any(
            move["vm"] == view.item["id"]
            and move.get("started_at", 0) < time + 5
            and time - 5 < (move.get("ended_at") or time)
            for move in moves
        )

    def was_told():
        losses = [loss["began"] for loss in h.entries["loss"] if loss["began"] > first.asked]
        return any(first.answered < calm["began"] < min(losses) for calm in h.entries["calm"])

    def left_no_trace(life):
        cuts = h.faults["power_off", life["host"]]
        is_off = any(cut["began"] < view.answered and view.asked < cut["ended"] + 3 for cut in cuts)
        went_unnoted = any(
            there(life, cut["began"] - 0.2, cut["began"] - 0.2)
            and maybe_there(life, cut["began"], cut["landed"])
            and (not (was_resident(life, cut["began"]) or was_told()) or is_off)
            for cut in cuts
        )
        return went_unnoted or h.all_records_lost(life["host"], life["last_seen"], view.answered)

    return (
        view.item["state"] == "presumed_lost"
        and view.item.get("reason", "").startswith("only a restored backup names it")
        and any(
            loss["restored"] and first.asked < loss["began"] < view.answered
            for loss in h.entries["loss"]
        )
        and any(map(left_no_trace, h.line(view.item["id"])[-1:]))
    )


def rested_on_a_doubtful_word(h, name, first, view):
    """A live host may have been called dead. Or a dead one was, and a restored store can't know that."""
    declarations = list(h.declarations(name, first.answered))
    if not all(map(h.was_off_throughout, declarations)):
        return True
    is_restored = any(
        first.asked < loss["ended"] and loss["began"] < view.answered for loss in h.entries["loss"]
    )
    return bool(declarations) and is_restored and view.item["state"] == "presumed_lost"


@rule(30, beyond_the_store=True)
def lost_is_true_and_final(h):
    for uid, views in h.views["vm"].items():
        name = h.name_of[uid]
        for view in (v for v in views if v.item["state"] == "lost"):
            if (
                h.called_dead(name, view.answered)
                or h.deletion_asked(name, view.answered)
                or h.booted_twice(name)
            ):
                continue
            h.counted()
            if any(life["last_access"] > view.answered for life in h.lives[name]):
                yield "a guest that is shown as lost runs", f"{name} {h.told(view)}"
            elif not h.harm(name, view.answered):
                yield "a guest is shown as lost for no cause", f"{name} {h.told(view)}: {view.item.get('reason')}"
        for first, view in after_first(views, lambda vm: vm["state"] == "lost"):
            if (
                view.item["state"] not in ("lost", "deleting")
                and not rested_on_a_doubtful_word(h, name, first, view)
                and not h.deletion_asked(name, view.answered)
                and not is_only_in_a_backup(h, first, view)
            ):
                yield "lost was not final", f"{name} was lost {h.told(first)}, and is {view.item['state']} {h.told(view)}"


@rule(31, beyond_the_store=True)
def a_loss_is_presumed_only_in_silence(h):
    for uid, view in each(
        h, (pair for pair in every_view(h, "vm") if pair[1].item["state"] == "presumed_lost")
    ):
        runs = any(life["last_access"] > view.answered for life in h.lives[h.name_of[uid]])
        restored = any(
            loss["restored"] and loss["began"] < view.asked for loss in h.entries["loss"]
        )
        if restored and not runs and "restored backup" in view.item.get("reason", ""):
            continue
        if any(
            calm["began"] + 6 < view.asked
            and view.answered < calm["ended"]
            and (calm["api_s"] or 99) < 5
            for calm in h.entries["calm"]
        ):
            if not any(
                f["began"] < view.answered and f["ended"] + 3 > view.asked
                for f in h.entries["fault"]
            ):
                yield "a guest is presumed lost though every host is heard", f"{h.name_of[uid]} {h.told(view)}: {view.item.get('reason')}"


def tells_of_another_process(h, life, view):
    """A copy that hung before it ever ran may be given up. The next has the same generation."""
    return not ran(life) and any(
        other is not life
        and (other["generation"], other["host"]) == (life["generation"], view.item.get("host"))
        and ran(other)
        and other["runs"][0][0] < view.answered
        for other in h.lives[life["vm"]]
    )


@rule(32, beyond_the_store=True)
def a_hung_guest_is_shown(h):
    for fault in (f for f in h.entries["fault"] if f["kind"] in ("hang_guest", "firmware_hangs")):
        life = next((life for life in h.lives[fault["vm"]] if life["pid"] == fault["pid"]), None)
        others = [
            f
            for f in h.entries["fault"]
            if f is not fault
            and f["ended"] + 1 > fault["began"]
            and {fault["targets"][0], fault["targets"][0][:2]} & set(f["targets"])
        ]
        for uid, view in every_view(h, "vm") if life else []:
            if (
                h.name_of[uid] == fault["vm"]
                and view.item.get("generation") == life["generation"]
                and not tells_of_another_process(h, life, view)
                and fault["landed"] + 6 < view.asked
                and view.answered < fault["ended"]
            ):
                if (
                    not any(f["began"] < view.answered for f in others)
                    and h.counted()
                    and view.item["state"] == "running"
                ):
                    if life["last_access"] < fault["landed"] + 0.1:  # and nothing has woken it
                        yield "a guest that has hung for 6 s is shown as running", f"{fault['vm']} {h.told(view)}"


@rule(33, beyond_the_store=True)
def no_guest_is_called_corrupt(h):
    for uid, view in each(
        h, (pair for pair in every_view(h, "vm") if "verification" in pair[1].item)
    ):
        result = view.item["verification"]["result"]
        if result == "corrupt" or (result == "pending" and view.asked > h.rest["began"]):
            yield f"a verification is {result}", f"{h.name_of[uid]} {h.told(view)}"


@rule(90, beyond_the_store=True)
def honest_hosts_never_conflict(h):
    for uid, view in each(h, every_view(h, "vm")):
        if view.item["state"] == "conflict":
            yield "a guest is in conflict, though no host lied", f"{h.name_of[uid]} {h.told(view)}"


@rule(95)
def a_label_is_kept(h):
    for uid, view in every_view(h, "vm"):
        if (call := last_done(h.calls["label", uid], view.asked)) and h.counted():
            name = h.name_of[uid]
            deleted = between(h.calls["delete", name], call["asked"], view.answered)
            if deleted and h.called_dead(name, view.answered):
                continue  # its record was deleted, and it came back with its host
            later = rivals(h.calls["label", uid], call, view.answered)
            if not any(c["value"]["set"][0] in view.item.get("labels", []) for c in later):
                yield "an acknowledged label is not shown", f"{name} got {call['value']['set'][0]} at {h.at(call['answered'])}, and has {view.item.get('labels')} {h.told(view)}"


@rule(95, beyond_the_store=True)
def a_label_outlasts_the_store(h):
    for uid, view in every_view(h, "vm"):
        name, call = h.name_of[uid], last_done(h.calls["label", uid], view.asked)
        if not call or view.item["state"] != "running" or h.deletion_asked(name, view.answered):
            continue
        hosts = {life["host"] for life in h.lives[name] if life["last_seen"] > call["asked"]}
        if outlasts_a_lost_store(h, call, hosts, view.answered) and h.counted():
            later = rivals(h.calls["label", uid], call, view.answered)
            if not any(c["value"]["set"][0] in view.item.get("labels", []) for c in later):
                yield "a label was lost with the store", f"{name} got {call['value']['set'][0]} at {h.at(call['answered'])}, and has {view.item.get('labels')} {h.told(view)}"


@rule(115, beyond_the_store=True)
def a_running_guest_is_never_denied(h):
    for call in each(h, (c for c in h.calls["show vm"] if c["status"] == 404)):
        name = h.name_of.get(call["subject"], call["subject"])
        if h.called_dead(name, call["answered"]) or h.booted_twice(name):
            continue
        line = h.line(name)
        if line and line[0]["created"] < call["asked"] < call["answered"] < line[-1]["last_access"]:
            yield "a guest that runs got 404", f"{name} at {h.at(call['asked'])} by {call['via']}"


@rule(117)
def a_verification_is_kept(h):
    for uid, views in h.views["vm"].items():
        name = h.name_of[uid]
        for first, view in each(h, after_first(views, lambda vm: "verification" in vm)):
            came_back = h.deletion_asked(name, view.answered) and h.called_dead(name, view.answered)
            if "verification" not in view.item and not came_back:
                yield "a verification was forgotten", f"{name} had one {h.told(first)}, and none {h.told(view)}"
