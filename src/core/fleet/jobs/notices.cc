#include "core/fleet/jobs/notices.h"

#include <fmt/format.h>

#include "base/text.h"

namespace ferry::fleet {
namespace {

double end_of_notice(const Job& job, const Vm& vm) {
  return vm.intent->notice.given_at() + notice_s(job, vm);
}

}  // namespace

uint32_t notice_s(const Job& job, const Vm& vm) {
  return job.request().urgent() ? 0 : vm.treatment->policy.notice_s();
}

bool is_under_notice(const Model& model, const Job& job, const Vm& vm) {
  return notice_s(job, vm) > 0 &&
         (vm.intent->notice.job() != job.id || model.unix_time() < end_of_notice(job, vm));
}

void give_notice(Model& model, const Job& job, const Vm& vm) {
  if (vm.treatment->policy.notice_s() == 0) return;
  if (vm.intent->notice.job() != job.id) {
    records::Notice& notice = model.edit(vm).notice;
    notice.set_job(std::string(job.id));
    notice.set_given_at(model.unix_time());
    model.save(vm);
    const double not_before = std::max(end_of_notice(job, vm), job.request().not_before());
    const double wait_s = not_before - model.unix_time();
    api::Event& event = model.announce(
        "notice", "",
        fmt::format("job {} is to move {} from {}, {}", job.id, vm.name(), vm.host().name(),
                    wait_s > 0 ? "in " + duration_text(wait_s) + " at the soonest" : "at once"));
    event.set_vm(vm.name());
    event.set_vm_uid(vm.spec->vm());
    event.set_host(vm.host().name());
    event.set_job(std::string(job.id));
    event.set_not_before(not_before);
  }
  job.notices_end_at = std::max(job.notices_end_at, end_of_notice(job, vm));
}

}  // namespace ferry::fleet
