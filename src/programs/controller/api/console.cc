#include <algorithm>

#include "programs/controller/api/handlers.h"

namespace ferry::controller {
namespace {

// Replaces control characters, so that a guest can't drive its operator's terminal. Each byte
// becomes one byte, which keeps offsets into the console valid.
std::string without_control_characters(std::string text) {
  const auto is_unsafe = [](char c) {
    return (c < ' ' || c > '~') && c != '\n' && c != '\r' && c != '\t';
  };
  std::ranges::replace_if(text, is_unsafe, '?');
  return text;
}

void ask_its_host(const CallPtr& call, const api::Vm& vm) {
  if (!vm.has_machine()) return call->refuse(422, vm.id() + " is a model, and has no console");
  Question question;
  question.mutable_console()->set_host(vm.host());
  question.mutable_console()->mutable_request()->set_vm(vm.uid());
  question.mutable_console()->mutable_request()->set_generation(vm.generation());
  call->parts.leaders.ask(vm.cell(), question, [call, vm](const Answer& answer) {
    if (call->failed(answer)) return;
    const wire::ConsoleReply& console = answer.console();
    if (!console.error().empty()) {
      // A live guest with no console here has just moved or has yet to start, so a retry will work.
      const bool gone = vm.state() == api::Vm::lost || vm.state() == api::Vm::failed ||
                        vm.state() == api::Vm::shut_down;
      return call->refuse(gone ? 409 : 503,
                          vm.host() + ": " + without_control_characters(console.error()));
    }
    call->respond(200, {{"uid", vm.uid()},
                        {"generation", vm.generation()},
                        {"text", without_control_characters(console.text())},
                        {"end", console.end()}});
  });
}

}  // namespace

void show_console(const CallPtr& call) {
  if (call->user.role != Role::kAdmin)
    return call->refuse(403, "a console may show a guest's secrets, so it needs an admin's token");
  Question search;
  search.set_vm(call->id);
  call->parts.leaders.ask_all(search, [call](const std::vector<Answer>& answers) {
    google::protobuf::RepeatedPtrField<api::Vm> found;
    for (const Answer& answer : answers) found.MergeFrom(answer.vms());
    if (call->is_ambiguous(found) || (found.empty() && call->failed(answers))) return;
    if (found.empty()) return call->refuse(404, "there is no guest " + call->id);
    ask_its_host(call, found[0]);
  });
}

}  // namespace ferry::controller
