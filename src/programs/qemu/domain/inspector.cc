#include "programs/qemu/domain/inspector.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/clock.h"
#include "programs/qemu/checks/hindrances.h"
#include "programs/qemu/checks/local_paths.h"
#include "programs/qemu/checks/policy.h"
#include "programs/qemu/disks/disks.h"
#include "programs/qemu/enrolled/admission.h"
#include "programs/qemu/local/local_files.h"
#include "programs/qemu/state/blocks.h"
#include "wire/census.h"
#include "wire/domain_names.h"
#include "wire/packet.h"
#include "wire/texts.h"

namespace ferry::qemu {
namespace {

using Inspection = wire::Census::Inspection;
using Verdict = Inspector::Verdict;
using Verdicts = Inspector::Verdicts;

constexpr Duration kInterval = 5s;
// So that a dry run has the verdict on a domain that has only just started.
constexpr Duration kPatienceForNewDomain = 300ms;
// An inspection that takes longer has hung, and what the last one said may no longer be true.
constexpr Duration kLongestInspection = 20s;
constexpr size_t kFieldBytes = 8;  // more than protobuf adds to one

std::string join(const std::vector<std::string>& reasons) {
  return fmt::format("{}", fmt::join(reasons, "; "));
}

// Only the monitor knows which version a domain runs, and asking that would taint the domain.
Result<> check_installed_qemu(const libvirt::Handle& domain) {
  unsigned long version = 0;  // NOLINT(google-runtime-int): libvirt's type
  if (::virConnectGetVersion(::virDomainGetConnect(domain.get()), &version) != 0) return {};
  return check_version(static_cast<int64_t>(version / 1'000'000),
                       static_cast<int64_t>(version / 1000 % 1000));
}

// In the order of enrolled::admit(), and then of Domain::look(). A failure is an enrolment's.
Result<> inspect(const HostSettings& host, const libvirt::Handle& domain,
                 std::optional<HostCpu>& host_cpu, Inspection& found) {
  Result<Description> description = enrolled::describe_candidate(host, domain);
  if (!description) return fail(description.error());
  const Result<std::string> running = with_volume_paths(host, description->live);
  if (!running) return fail(running.error());
  description->live = *running;
  if (const auto reasons = find_obstacles(*description, host); !reasons.empty()) {
    return fail(join(reasons));
  }
  if (Result<> sound = check_none_stale(host, *running); !sound) return sound;
  const Result<std::string> local = libvirt::local_xml(domain);
  if (!local) return fail(local.error());
  if (Result<> fit = enrolled::check_plain_disks(host, *local, /*owners_stay=*/true); !fit) {
    return fit;
  }
  if (Result<> qualified = check_installed_qemu(domain); !qualified) return qualified;
  if (const Result<> kept = enrolled::check_plain_disks(host, *local, /*owners_stay=*/false);
      !kept) {
    found.set_owners_refusal(kept.error());
  }

  const Result<std::vector<std::string>> hindrances = find_hindrances(domain, *running);
  std::vector<std::string> reasons = hindrances.value_or(std::vector<std::string>());
  if (!hindrances) reasons.push_back(hindrances.error());
  const Result<wire::LocalDisks> own = find_local_files(host, *description);
  if (!own) reasons.push_back(own.error());
  if (own && wire::has_files(*own)) {
    found.set_pool(own->pool());
    found.set_disk_mib(wire::mib_of(*own));
  }
  if (const auto devices = identify_block_devices(own ? without_files(*running, *own) : *running);
      !devices) {
    reasons.push_back(devices.error());
  }
  if (!host_cpu && has_host_cpu(*running)) {
    Result<HostCpu> cpu = HostCpu::ask_for(::virDomainGetConnect(domain.get()), *running);
    if (cpu) host_cpu = std::move(*cpu);
    if (!cpu) reasons.push_back(cpu.error());
  }
  found.set_unmovable(join(reasons));
  *found.mutable_machine() = needs_of(*description, host_cpu ? &*host_cpu : nullptr);
  return {};
}

const Verdict* verdict_on(const Verdicts& all, const Inspector::Subjects::value_type& subject) {
  const auto found = all.domains.find(subject.first);
  const bool is_current = found != all.domains.end() && found->second.id == subject.second.id;
  return is_current ? &found->second : nullptr;
}

Verdicts inspect_all(const HostSettings& host, const Inspector::Subjects& subjects,
                     const Verdicts& last) {
  Verdicts all{.storage = identify_folders(host.folders)};
  libvirt::Connection connection;
  for (const auto& entry : subjects) {
    const auto& [name, subject] = entry;
    Verdict& verdict = all.domains[name];
    verdict.id = subject.id;
    // No other host need share a disk that moves with its VM.
    std::vector<std::string> shared = subject.disks;
    std::erase_if(shared, [&](const std::string& path) { return is_local_disk(host, path); });
    verdict.storage = storage_of(shared, all.storage);
    if (subject.is_under_ferry) continue;
    if (!connection) {
      Result<libvirt::Connection> made = libvirt::connect(host.libvirt);
      if (!made) continue;
      connection = std::move(*made);
    }
    const Result<libvirt::Handle> domain =
        libvirt::needed(libvirt::look_up(connection.get(), name));
    if (!domain) continue;
    if (const Verdict* earlier = verdict_on(last, entry)) verdict.host_cpu = earlier->host_cpu;
    Inspection found;
    if (const Result<> fit = inspect(host, *domain, verdict.host_cpu, found); !fit) {
      found.set_refusal(fit.error());
    }
    wire::make_texts_plain(found);
    verdict.inspection = std::move(found);
  }
  return all;
}

}  // namespace

void Inspector::refresh(const Subjects& subjects) {
  const auto collect = [this](Duration patience) {
    if (next_.valid() && next_.wait_for(patience) == std::future_status::ready) last_ = next_.get();
  };
  collect(Duration::zero());
  if (next_.valid() && now() > due_at_ + kLongestInspection) last_ = {};
  const bool has_new_domain = std::ranges::any_of(subjects, [this](const auto& entry) {
    return !entry.second.is_under_ferry && verdict_on(last_, entry) == nullptr;
  });
  if (next_.valid() || (!has_new_domain && now() < due_at_)) return;
  due_at_ = now() + kInterval;
  next_ = libvirt::in_background(
      [host = host_, subjects, last = last_] { return inspect_all(host, subjects, last); });
  if (has_new_domain) collect(kPatienceForNewDomain);
}

// What is short and matters most comes first.
void Inspector::add_to(wire::Census& census, const Subjects& subjects) {
  if (host_.folders.empty()) return;
  refresh(subjects);
  std::map<std::string, const Verdict*> by_name;  // as a Domain has it, and as an Identity does
  for (const auto& entry : subjects) {
    if (const Verdict* verdict = verdict_on(last_, entry)) {
      by_name[wire::name_in_census(entry.first)] = verdict;
      by_name[wire::guest_name_for(entry.first)] = verdict;
    }
  }
  size_t used = census.ByteSizeLong() + kFieldBytes;
  const auto take_room = [&](size_t bytes) {
    const bool fits = used + bytes + kFieldBytes <= wire::kMaxPacketBytes;
    if (fits) used += bytes + kFieldBytes;
    return fits;
  };
  for (const wire::Census::Storage& one : last_.storage) {
    if (take_room(one.ByteSizeLong())) *census.add_storage() = one;
  }
  for (wire::Census::Identity& identity : *census.mutable_identities()) {
    const auto found = by_name.find(identity.name());
    if (found == by_name.end()) continue;
    const std::vector<uint64_t>& ids = found->second->storage;
    if (take_room(ids.size() * sizeof(uint64_t))) {
      identity.mutable_storage()->Add(ids.begin(), ids.end());
    }
  }
  std::vector<std::pair<Inspection*, const wire::Machine*>> lack_needs;
  for (wire::Census::Domain& domain : *census.mutable_domains()) {
    const auto found = by_name.find(domain.name());
    if (found == by_name.end() || domain.under_ferry()) continue;
    const std::optional<Inspection>& whole = found->second->inspection;
    if (!whole) continue;
    Inspection brief = *whole;
    brief.clear_machine();
    if (!take_room(brief.ByteSizeLong())) continue;
    *domain.mutable_inspection() = std::move(brief);
    if (whole->has_machine())
      lack_needs.emplace_back(domain.mutable_inspection(), &whole->machine());
  }
  for (const auto& [inspection, machine] : lack_needs) {
    if (take_room(machine->ByteSizeLong())) *inspection->mutable_machine() = *machine;
  }
}

}  // namespace ferry::qemu
