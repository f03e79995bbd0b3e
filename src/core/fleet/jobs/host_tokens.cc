#include "core/fleet/jobs/host_tokens.h"

#include "wire/census.h"

namespace ferry::fleet {

bool is_within_its_token(const Model& model, const api::Command& command) {
  using api::Command;
  const std::string& host = command.only_host();
  if (host.empty()) return true;
  const auto has_guest = [&](const std::string& name) {
    return std::ranges::all_of(model.vms_called(name),
                               [&](const Vm* vm) { return vm->host().name() == host; });
  };
  const auto sends = [&](const std::string& id) {
    const Migration* migration = find(model.migrations(), id);
    return migration == nullptr || migration->source->name() == host;
  };
  const auto made = [&](const Job& job) {
    return job.is(api::JobRequest::migrate) && job.record->view().created_by() == host;
  };
  switch (command.command_case()) {
    case Command::kCreateVm:  // any other XML could name any file
      return command.create_vm().host() == host &&
             wire::is_running_domain_workload(command.create_vm().workload());
    case Command::kLabelVm:
      return has_guest(command.label_vm().vm());
    case Command::kDeleteVm:
      return has_guest(command.delete_vm());
    case Command::kReleaseVm:
      return has_guest(command.release_vm());
    case Command::kSubmitJob: {
      const api::JobRequest& request = command.submit_job().request();
      if (request.dry_run()) return true;  // as for a viewer
      if (const Job* first = find(model.jobs(), command.submit_job().id())) return made(*first);
      return request.kind() == api::JobRequest::migrate && has_guest(request.vm());
    }
    case Command::kCancelJob: {
      const Job* job = find(model.jobs(), command.cancel_job());
      return job != nullptr && made(*job);  // or its fence could keep out a part that is to come
    }
    case Command::kAbortMigration:
      return sends(command.abort_migration());
    case Command::kShowOffer:
      return sends(command.show_offer());
    case Command::kApproveMigration:
      return sends(command.approve_migration().migration());
    case Command::kRefuseMigration:
      return sends(command.refuse_migration().migration());
    default:
      return false;
  }
}

}  // namespace ferry::fleet
