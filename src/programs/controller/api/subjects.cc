#include <fmt/format.h>

#include "programs/controller/api/handlers.h"
#include "programs/controller/api/requests.h"

namespace ferry::controller {
namespace {

constexpr size_t kLongestTimeline = 1000;

json::object subject_in(const Answer& answer) {
  if (!answer.migrations().empty()) return to_json(answer.migrations(0));
  if (!answer.vms().empty()) return to_json(answer.vms(0));
  return answer.hosts().empty() ? json::object() : to_json(answer.hosts(0));
}

// Refuses the call unless the path names exactly one subject. Guests in two cells may share a name,
// so before a change to a guest every cell must have answered, or failed to.
void find_subject(const CallPtr& call, const OnAnswer& on_found) {
  Question search;
  search.set_migration(call->id);
  if (call->request.target.path.starts_with("/v1/hosts/")) search.set_host(call->id);
  if (call->request.target.path.starts_with("/v1/vms/")) search.set_vm(call->id);
  const std::string noun = search.has_host() ? "host" : search.has_vm() ? "guest" : "migration";
  const auto take = [=](const std::vector<Answer>& answers) {
    std::vector<std::string> guests;
    for (const Answer& answer : answers) {
      for (const api::Vm& vm : answer.vms()) guests.push_back(vm.uid() + " on " + vm.host());
    }
    if (guests.size() > 1) {
      return call->refuse(409, fmt::format("{} guests are called {}, so give a uid: {}",
                                           guests.size(), call->id, fmt::join(guests, ", ")));
    }
    const auto found = std::ranges::find_if(answers, has_subject);
    if (found != answers.end()) return on_found(*found);
    if (!call->failed(answers)) call->refuse(404, "there is no " + noun + " " + call->id);
  };
  const bool changes_guest = search.has_vm() && call->request.method != "GET";
  if (changes_guest) return call->parts.leaders.ask_all(search, take);
  call->parts.leaders.find(search, [take](Answer answer) { take({std::move(answer)}); });
}

void give_order(const CallPtr& call, const Answer& found, api::Command::CommandCase kind,
                int status) {
  // The command names a guest by its uid, so it can't reach another that takes the name meanwhile.
  const std::string& subject = found.vms().empty() ? call->id : found.vms(0).uid();
  // A deletion must give the uid. A request that gave the name could be delayed in the network
  // until that name belongs to another guest.
  if (kind == api::Command::kDeleteVm && call->id != subject) {
    return call->refuse(422, "a deletion must give the guest's uid, which is " + subject);
  }
  const Result<api::Command> command = parse_command(kind, subject, call->request.body);
  if (!command) return call->refuse(400, command.error());
  Question question;
  *question.mutable_command() = *command;
  call->parts.leaders.ask(found.cell(), question, [=](const Answer& answer) {
    if (!call->failed(answer)) call->respond(status, subject_in(answer));
  });
}

}  // namespace

void show_subject(const CallPtr& call) {
  find_subject(call, [call](const Answer& found) {
    json::object body = subject_in(found);
    if (!found.migrations().empty()) {
      const auto is_about_it = [&](const api::Event& event) {
        return event.migration() == call->id;
      };
      body["timeline"] =
          to_json_array(call->parts.services.events.newest(kLongestTimeline, is_about_it).events);
    }
    call->respond(200, body);
  });
}

Handler order(api::Command::CommandCase kind, int status, Role needed) {
  return [=](const CallPtr& call) {
    if (!call->may_change(needed)) return;
    find_subject(call, [=](const Answer& found) { give_order(call, found, kind, status); });
  };
}

}  // namespace ferry::controller
