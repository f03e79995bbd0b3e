#include "programs/controller/api/handlers.h"
#include "programs/controller/api/requests.h"

namespace ferry::controller {
namespace {

using CommandKind = std::string* (api::Command::*)();

void order(const CallPtr& call, const std::string& cell, const api::Command& command, int status) {
  Question question;
  *question.mutable_command() = command;
  call->parts.leaders.ask(cell, question, [=](const Answer& answer) {
    if (call->failed(answer)) return;
    json::object body;
    if (!answer.hosts().empty()) body = to_json(answer.hosts(0));
    if (!answer.vms().empty()) body = to_json(answer.vms(0));
    if (!answer.migrations().empty()) body = to_json(answer.migrations(0));
    call->respond(status, body);
  });
}

// Finds the cell of the host that the path names, and gives it the command.
void order_host(const CallPtr& call, const api::Command& command, Role needed = Role::kOperator) {
  if (!call->may_change(needed)) return;
  Question search;
  search.set_host(call->id);
  call->parts.leaders.find(search, [=](const Answer& found) {
    if (call->failed(found)) return;
    if (found.cell().empty()) return call->refuse(404, "there is no host " + call->id);
    order(call, found.cell(), command, 200);
  });
}

void order_host(const CallPtr& call, CommandKind kind) {
  api::Command command;
  *(command.*kind)() = call->id;
  order_host(call, command);
}

// Every cell is asked, since guests in two cells may share a name. The command then names the guest
// by its id, so it can't reach another guest that takes the name meanwhile.
void order_vm(const CallPtr& call, CommandKind kind, Role needed = Role::kOperator) {
  if (!call->may_change(needed)) return;
  Question search;
  search.set_vm(call->id);
  call->parts.leaders.ask_all(search, [=](const std::vector<Answer>& answers) {
    google::protobuf::RepeatedPtrField<api::Vm> found;
    for (const Answer& answer : answers) found.MergeFrom(answer.vms());
    if (call->is_ambiguous(found) || (found.empty() && call->failed(answers))) return;
    if (found.empty()) return call->refuse(404, "there is no guest " + call->id);
    api::Command command;
    *(command.*kind)() = found[0].uid();
    // A deletion must give the uid. A request that gave the name could be delayed in the network
    // until that name belongs to another guest.
    if (command.has_delete_vm() && call->id != found[0].uid()) {
      return call->refuse(422, "a deletion must give the guest's uid, which is " + found[0].uid());
    }
    order(call, found[0].cell(), command, 202);
  });
}

}  // namespace

void cordon_host(const CallPtr& call) {
  const auto cordon = parse_cordon(call->request.body);
  if (!cordon) return call->refuse(400, cordon.error());
  api::Command command;
  *command.mutable_cordon_host() = *cordon;
  command.mutable_cordon_host()->set_host(call->id);
  order_host(call, command);
}

void retry_host(const CallPtr& call) { order_host(call, &api::Command::mutable_retry_host); }

void skip_host(const CallPtr& call) { order_host(call, &api::Command::mutable_skip_host); }

void abort_migration(const CallPtr& call) {
  if (!call->may_change()) return;
  Question search;
  search.set_migration(call->id);
  call->parts.leaders.find(search, [=](const Answer& found) {
    if (call->failed(found)) return;
    if (found.cell().empty()) return call->refuse(404, "there is no migration " + call->id);
    api::Command command;
    command.set_abort_migration(call->id);
    order(call, found.cell(), command, 202);
  });
}

void uncordon_host(const CallPtr& call) { order_host(call, &api::Command::mutable_uncordon_host); }

void mark_host_patched(const CallPtr& call) {
  order_host(call, &api::Command::mutable_host_patched);
}

void declare_host_dead(const CallPtr& call) {
  const auto declared = parse_declare_dead(call->request.body);
  if (!declared) return call->refuse(400, declared.error());
  api::Command command;
  *command.mutable_declare_dead() = *declared;
  command.mutable_declare_dead()->set_host(call->id);
  order_host(call, command, Role::kAdmin);
}

void verify_vm(const CallPtr& call) { order_vm(call, &api::Command::mutable_verify_vm); }

void delete_vm(const CallPtr& call) {
  order_vm(call, &api::Command::mutable_delete_vm, Role::kAdmin);
}

}  // namespace ferry::controller
