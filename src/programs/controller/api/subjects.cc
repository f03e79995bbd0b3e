#include <fmt/format.h>

#include "programs/controller/api/handlers.h"
#include "programs/controller/api/requests.h"

namespace ferry::controller {
namespace {

constexpr size_t kLongestTimeline = 1000;
constexpr size_t kDrawnUidBytes = 20;  // see fleet::Model::random_id()

json::object subject_in(const Answer& answer) {
  if (!answer.migrations().empty()) return to_json(answer.migrations(0));
  if (!answer.vms().empty()) return to_json(answer.vms(0));
  return answer.hosts().empty() ? json::object() : to_json(answer.hosts(0));
}

// Whether the text is the guest's uid, and of the form that a leader draws. Any other uid was
// chosen on a host, and may be meant to pass for the name of another guest.
bool is_drawn_uid_of(const api::Vm& vm, std::string_view text) {
  return vm.uid() == text && text.size() == kDrawnUidBytes && text.starts_with("g-");
}

// A backup may place a guest in one cell while it runs in another, if a host has changed its cell
// since. A deletion binds only the cell that takes it, so every other must know that it lacks the
// guest. Returns whether the call was refused.
bool may_run_in_another_cell(const CallPtr& call, const std::vector<Answer>& answers) {
  if (std::ranges::none_of(answers, &Answer::is_only_in_backup)) return false;
  if (call->failed(answers)) return true;
  for (const Answer& answer : answers) {
    const std::string& host = answer.absence().unheard_host();
    if (host.empty() || answer.absence().was_deleted()) continue;
    call->refuse(503, "only a restored backup names that guest, and " + host +
                          ", in another cell, has not been heard since, so it may have it. Wait "
                          "for that host, declare it dead, or take it out of the hosts file");
    return true;
  }
  return false;
}

// These carry no receipt, or the repeat of a request that ended here would go no further.
void delete_twins(const CallPtr& call, const std::vector<std::string>& cells,
                  const std::function<void()>& go_on) {
  const Result<api::Command> command =
      parse_command(api::Command::kDeleteVm, call->id, call->request.body);
  if (cells.empty() || !command) return go_on();
  std::vector<Question> deletions;
  for (const std::string& cell : cells) {
    deletions.emplace_back(call->question_for(*command)).set_cell(cell);
    deletions.back().clear_receipt();
  }
  call->parts.leaders.ask_each(std::move(deletions), [=](std::vector<Answer> answers) {
    std::erase_if(answers, [](const Answer& answer) {
      return answer.has_error() && answer.error().code() == api::Reply::Error::not_found;
    });
    if (!call->failed(answers)) go_on();
  });
}

// Guests in two cells may share a name, so every cell is asked. A silent cell may have the guest
// that is meant, so then no guest is changed by its name.
void take_guest(const CallPtr& call, const OnAnswer& on_found, const std::vector<Answer>& answers) {
  // A repeat goes where its first copy did, though that guest may have gone.
  if (const auto first = std::ranges::find_if(answers, &Answer::has_receipt);
      first != answers.end()) {
    Answer earlier = first->receipt();
    earlier.set_cell(first->cell());
    return on_found(earlier);
  }
  std::vector<Answer> by_uid, by_name;
  const std::set<const api::Vm*> twins = lesser_twins_in(answers);
  std::vector<std::string> cells_of_twins;
  for (const Answer& answer : answers) {
    for (const api::Vm& vm : answer.vms()) {
      if (twins.contains(&vm)) {
        if (call->request.method == "DELETE" && vm.uid() == call->id) {
          cells_of_twins.push_back(answer.cell());
        }
        continue;
      }
      const bool is_uid =
          call->request.method == "DELETE" ? vm.uid() == call->id : is_drawn_uid_of(vm, call->id);
      Answer& one = (is_uid ? by_uid : by_name).emplace_back();
      one.set_cell(answer.cell());
      *one.add_vms() = vm;
    }
  }
  const std::vector<Answer>& found = by_uid.empty() ? by_name : by_uid;
  if (found.size() > 1) {
    std::vector<std::string> guests;
    for (const Answer& one : found) guests.push_back(one.vms(0).uid() + " on " + one.vms(0).host());
    return call->refuse(409, fmt::format("{} guests are called {}, so give a uid: {}", found.size(),
                                         call->id, fmt::join(guests, ", ")));
  }
  const bool needs_every_cell = found.empty() || (by_uid.empty() && call->request.method != "GET");
  if (needs_every_cell && call->failed(answers)) return;
  if (found.empty() && call->failed(doubt_about_absence(answers))) return;
  if (call->request.method == "DELETE" && may_run_in_another_cell(call, answers)) return;
  if (found.empty()) return call->refuse(404, "there is no guest " + call->id);
  delete_twins(call, cells_of_twins, [on_found, guest = found[0]] { on_found(guest); });
}

// Refuses the call unless the path names exactly one subject.
void find_subject(const CallPtr& call, const OnAnswer& on_found) {
  Question search;
  search.set_receipt(call->question_for({}).receipt());
  // The command's own answer waits for the store. A deletion may be refused for what is found here.
  search.set_is_provisional(call->request.method == "POST");
  if (call->request.target.path.starts_with("/v1/vms/")) {
    search.set_vm(call->id);
    const auto is_enough = [call](const Answer& answer) {
      const auto is_it = [&](const api::Vm& vm) { return is_drawn_uid_of(vm, call->id); };
      return call->request.method == "GET" && std::ranges::any_of(answer.vms(), is_it);
    };
    return call->parts.leaders.ask_until(search, is_enough,
                                         std::bind_front(take_guest, call, on_found));
  }
  search.set_migration(call->id);
  if (call->request.target.path.starts_with("/v1/hosts/")) search.set_host(call->id);
  search.set_asks_host(search.has_host() && call->request.method == "GET");
  const std::string noun = search.has_host() ? "host" : "migration";
  call->parts.leaders.find(search, [=](const Answer& answer) {
    if (has_subject(answer)) return on_found(answer);
    if (!call->failed(answer)) call->refuse(404, "there is no " + noun + " " + call->id);
  });
}

void give_order(const CallPtr& call, const Answer& found, api::Command::CommandCase kind,
                int status) {
  // The command names a guest by its uid, so it can't reach another that takes the name meanwhile.
  const std::string& subject = found.vms().empty() ? call->id : found.vms(0).uid();
  call->its_cells = std::set{found.cell()};
  // A deletion must give the uid. A request that gave the name could be delayed in the network
  // until that name belongs to another guest.
  if (kind == api::Command::kDeleteVm && call->id != subject) {
    return call->refuse(422, "a deletion must give the guest's uid, which is " + subject);
  }
  const Result<api::Command> command = parse_command(kind, subject, call->request.body);
  if (!command) return call->refuse(400, command.error());
  Question question = call->question_for(*command);
  call->expect(status, question);
  call->parts.leaders.ask(found.cell(), std::move(question), [=](const Answer& answer) {
    call->is_audit_stored = answer.is_audit_stored();
    if (!call->failed(answer)) call->respond(status, subject_in(answer));
  });
}

// A slow store must not hide the move itself, so its timeline may then lack the latest events.
void respond_with_timeline(const CallPtr& call, json::object move) {
  constexpr Duration kPatience = 250ms;
  const Services& services = call->parts.services;
  if (!services.events.is_loaded()) {
    return call->refuse(503, services.name + " has yet to read the events");
  }
  with_latest_events(
      call, kPatience, [call, &services, move = std::move(move)](bool is_current) mutable {
        const auto is_about_it = [&](const api::Event& event) {
          return event.migration() == call->id;
        };
        move["timeline"] =
            to_json_array(services.events.newest(kLongestTimeline, is_about_it).events);
        if (!is_current) move["timeline_may_lag"] = true;
        call->respond(200, move);
      });
}

}  // namespace

void show_subject(const CallPtr& call) {
  find_subject(call, [call](const Answer& found) {
    if (found.migrations().empty()) return call->respond(200, subject_in(found));
    respond_with_timeline(call, subject_in(found));
  });
}

Handler order(api::Command::CommandCase kind, int status) {
  return [=](const CallPtr& call) {
    if (!call->may_change()) return;
    if (const auto sound = parse_command(kind, call->id, call->request.body); !sound) {
      return call->refuse(400, sound.error());
    }
    find_subject(call, [=](const Answer& found) { give_order(call, found, kind, status); });
  };
}

}  // namespace ferry::controller
