#include "programs/qemu/adoption.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>
#include <sys/socket.h>

#include <thread>

#include "base/clock.h"

namespace ferry::qemu {
namespace {

constexpr Duration kPollInterval = 2ms;
constexpr Duration kTimeToCancel = 10s;
constexpr int64_t kBandwidth = int64_t{1} << 40;
constexpr int64_t kDowntimeMs = 50;

bool has_ended(const std::string& status) {
  return status.empty() || status == "completed" || status == "failed" || status == "cancelled";
}

// The CPUs' features as the VM sees them. The model's name is not enough, since it hides added
// features.
Json describe_vcpus(Qmp& qmp) {
  boost::json::array vcpus;
  const Json listed = qmp.call("query-cpus-fast").value_or(nullptr);
  for (const Json& vcpu : items_at(listed, "")) vcpus.push_back(json_at(vcpu, "/props"));
  vcpus.push_back(
      qmp.call("qom-get", {{"path", text_at(listed, "/0/qom-path")}, {"property", "feature-words"}})
          .value_or(nullptr));
  return vcpus;
}

}  // namespace

Result<> Original::hand_over(Qmp& ours, const wire::VmSpec& spec, Duration patience,
                             const std::function<void()>& end_ours) {
  if (const Result<> same = check_same_machine(ours, spec); !same) {
    end_ours();
    return same;
  }
  const Json parameters = ask("query-migrate-parameters");
  const Json capabilities = ask("query-migrate-capabilities");
  Result<> moved = migrate(ours, patience);
  // This is the point of no return. QEMU refuses `cont`, and runs nothing, unless it can lock the
  // disks.
  if (moved) {
    if (const Result<Json> resumed = ours.call("cont"); !resumed) moved = fail(resumed.error());
  }
  if (moved) {
    ask("quit");
    return {};
  }
  end_ours();
  take_back();
  ask("migrate-set-capabilities", {{"capabilities", capabilities}});
  ask("migrate-set-parameters", {{"max-bandwidth", json_at(parameters, "/max-bandwidth")},
                                 {"downtime-limit", json_at(parameters, "/downtime-limit")}});
  return moved;
}

Result<> Original::check_same_machine(Qmp& ours, const wire::VmSpec& spec) {
  if (!flag_at(ask("query-status"), "/running")) return fail("the VM is not running");
  if (!has_ended(text_at(ask("query-migrate"), "/status"))) return fail("the VM is being migrated");
  const Result<wire::VmSpec> found = describe();
  if (!found) return fail(found.error());
  if (found->pages() != spec.pages() || found->vcpus() != spec.vcpus() ||
      !google::protobuf::util::MessageDifferencer::Equals(found->machine(), spec.machine())) {
    return fail("the description is not that of the running VM");
  }
  if (describe_vcpus(qmp_) != describe_vcpus(ours)) {
    return fail("the VM's CPUs have features or a topology that are not their model's own");
  }
  return {};
}

Result<> Original::migrate(Qmp& ours, Duration patience) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_with_errno("can't make a socket");
  }
  Result<> given = qmp_.give_fd("ferry", Fd(ends[0]).get());
  if (const Fd end(ends[1]); given) given = ours.give_fd("ferry", end.get());
  // A VM that writes faster than memory can be copied is slowed down until the copy catches up.
  if (given) given = qmp_.set_migration_capability("auto-converge", true);
  if (!given) return given;
  ask("migrate-set-parameters", {{"max-bandwidth", kBandwidth}, {"downtime-limit", kDowntimeMs}});
  Result<Json> begun = ours.call("migrate-incoming", {{"uri", "fd:ferry"}});
  // Under TCG, QEMU 7.2's pre-copy corrupts a busy VM now and then (journal/real-vms.md), so stop
  // the VM for the copy. KVM is safe, because there the kernel logs the writes.
  if (begun && !flag_at(ask("query-kvm"), "/enabled")) begun = qmp_.call("stop");
  if (begun) begun = qmp_.call("migrate", {{"uri", "fd:ferry"}});
  if (!begun) return fail(begun.error());

  // Wait for both sides to report success: if the original sees a failure, it resumes the VM
  // itself.
  for (const Time give_up_at = now() + patience; now() < give_up_at;) {
    const Json sending = ask("query-migrate");
    const std::string status = text_at(sending, "/status");
    if (has_ended(status) && status != "completed") {
      return fail("QEMU's migration failed: " + text_at(sending, "/error-desc"));
    }
    if (status == "completed") {
      const Result<Json> receiving = ours.call("query-migrate");
      if (!receiving) return fail(receiving.error());
      if (text_at(*receiving, "/status") == "completed") return {};
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return fail(fmt::format("QEMU's migration took more than {} s", patience / 1s));
}

void Original::take_back() {
  ask("migrate_cancel");
  for (const Time give_up_at = now() + kTimeToCancel; now() < give_up_at;) {
    if (has_ended(text_at(ask("query-migrate"), "/status")) && qmp_.call("cont")) break;
    std::this_thread::sleep_for(kPollInterval);
  }
  ask("announce-self", {{"initial", 50}, {"max", 550}, {"rounds", 5}, {"step", 100}});
}

}  // namespace ferry::qemu
