#include "controller/api/handlers.h"
#include "controller/api/requests.h"

namespace ferry::controller {
namespace {

enum class Subject { kHost, kVm };

// Finds the cell of the host or guest that the path names, and gives it the command.
void order(const CallPtr& call, Subject subject, const api::Command& command) {
  if (!call->may_change()) return;
  const bool is_host = subject == Subject::kHost;
  Question search;
  is_host ? search.set_host(call->id) : search.set_vm(call->id);
  call->parts.leaders.find(search, [=](const Answer& found) {
    if (call->failed(found)) return;
    if (found.cell().empty()) {
      return call->refuse(404, (is_host ? "there is no host " : "there is no guest ") + call->id);
    }
    Question question;
    *question.mutable_command() = command;
    call->parts.leaders.ask(found.cell(), question, [=](const Answer& answer) {
      if (call->failed(answer)) return;
      json::object body;
      if (!answer.hosts().empty()) body = to_json(answer.hosts(0));
      if (!answer.vms().empty()) body = to_json(answer.vms(0));
      call->respond(is_host ? 200 : 202, body);
    });
  });
}

void order(const CallPtr& call, Subject subject, std::string* (api::Command::*kind)()) {
  api::Command command;
  *(command.*kind)() = call->id;
  order(call, subject, command);
}

}  // namespace

void cordon_host(const CallPtr& call) {
  order(call, Subject::kHost, &api::Command::mutable_cordon_host);
}

void uncordon_host(const CallPtr& call) {
  order(call, Subject::kHost, &api::Command::mutable_uncordon_host);
}

void mark_host_patched(const CallPtr& call) {
  order(call, Subject::kHost, &api::Command::mutable_host_patched);
}

void declare_host_dead(const CallPtr& call) {
  const auto declared = parse_declare_dead(call->request.body);
  if (!declared) return call->refuse(400, declared.error());
  api::Command command;
  *command.mutable_declare_dead() = *declared;
  command.mutable_declare_dead()->set_host(call->id);
  order(call, Subject::kHost, command);
}

void verify_vm(const CallPtr& call) { order(call, Subject::kVm, &api::Command::mutable_verify_vm); }

void delete_vm(const CallPtr& call) { order(call, Subject::kVm, &api::Command::mutable_delete_vm); }

}  // namespace ferry::controller
