#include "core/fleet/status/twins.h"

#include <unordered_map>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/fleet/status/twins_across_cells.h"
#include "wire/domain_names.h"

namespace ferry::fleet {
namespace {

constexpr Duration kInterval = 1s;

struct Run {
  const Host* host;
  const wire::Census::Identity* domain;
  const wire::GuestReport* image;  // null if the domain is outside Ferry
};

const wire::GuestReport* image_called(const Host& host, std::string_view name) {
  for (const wire::GuestReport& image : host.report->guests()) {
    if (image.spec().has_machine() && wire::name_of(image.spec()) == name) return &image;
  }
  return nullptr;
}

// Of the started domains with one UUID, returns those that are separate runs. A copy that waits or
// has been handed over is none. The two ends of a move are one, and the Judge finds a conflict
// among a guest's own images.
std::vector<Run> separate_runs(const std::vector<Run>& domains) {
  std::vector<Run> found;
  std::set<std::string_view> guests;
  for (Run run : domains) {
    run.image = image_called(*run.host, run.domain->name());
    if (run.image && !(runs(run.image->state()) && guests.insert(run.image->spec().vm()).second)) {
      continue;
    }
    found.push_back(run);
  }
  return found;
}

std::unordered_map<std::string_view, std::vector<Run>> started_domains(const Model& model) {
  std::unordered_map<std::string_view, std::vector<Run>> by_uuid;
  for (const auto& [name, host] : model.hosts()) {
    for (const wire::Census::Identity& domain : host.report->census().identities()) {
      if (!domain.has_started() || domain.uuid().empty()) continue;
      std::vector<Run>& same = by_uuid[domain.uuid()];
      if (same.empty() || same.back().host != &host) same.push_back({&host, &domain, nullptr});
    }
  }
  return by_uuid;
}

bool has_migrated_in(const Run& run) {
  return std::ranges::any_of(run.host->report->census().domains(), [&](const auto& domain) {
    return wire::guest_name_for(domain.name()) == run.domain->name() && domain.has_migrated_in();
  });
}

}  // namespace

// Two reports may be from before and after a domain changed hosts. So it runs twice only if two
// hosts still list it in censuses that were taken after both had listed it. It then does until one
// of them lists it no more, or is dead.
void Twins::tick(const Model& model) {
  if (model.awake() < next_look_at_) return;
  next_look_at_ = model.awake() + kInterval;
  // A new leader can't wait, or the last one's alarm would be announced as cleared.
  const bool is_first_look = !std::exchange(has_looked_, true);

  const std::map<std::string, Suspicion> before = std::exchange(suspicions_, {});
  for (const auto& [uuid, domains] : started_domains(model)) {
    if (domains.size() < 2) continue;
    const std::vector<Run> copies = separate_runs(domains);
    if (copies.size() < 2) continue;
    Suspicion& now = suspicions_[std::string(uuid)] = {.since = model.awake()};
    for (const Run& copy : copies) now.names[copy.host->name()] = copy.domain->name();
    if (const auto last = before.find(std::string(uuid)); last != before.end()) {
      now.is_confirmed = last->second.is_confirmed;
      if (last->second.names == now.names) now.since = last->second.since;
    }
    const auto is_sure = [&](const Run& copy) {
      const bool is_later = *copy.host->heard_at >= now.since + kOldestCensus;
      return copy.host->report->census().doubt().empty() &&
             (is_later || (is_first_look && !has_migrated_in(copy)));
    };
    now.is_confirmed |= std::ranges::count_if(copies, is_sure) >= 2;
  }
}

void Twins::add_concerns(api::CellStatus& status) const {
  for (const auto& [uuid, suspicion] : suspicions_) {
    if (suspicion.is_confirmed) add_twins_concern(status, uuid, suspicion.names);
  }
}

api::StartedDomains search_domains(const Model& model, const api::DomainSearch& search) {
  api::StartedDomains found;
  if (!search.wants_all() && search.suspects().empty()) return found;
  const std::set<uint64_t> suspects(search.suspects().begin(), search.suspects().end());
  std::map<uint64_t, std::vector<Run>> asked_for;
  for (const auto& [name, host] : model.hosts()) {
    if (host.status->retired) continue;
    for (const wire::Census::Identity& domain : host.report->census().identities()) {
      if (!domain.has_started() || domain.uuid().empty()) continue;
      const uint64_t digest = XXH3_64bits(domain.uuid().data(), domain.uuid().size());
      if (search.wants_all()) found.add_all(digest);
      if (suspects.contains(digest)) asked_for[digest].push_back({&host, &domain, nullptr});
    }
  }
  for (const auto& [digest, domains] : asked_for) {
    for (const Run& copy : separate_runs(domains)) {
      api::StartedDomains::Run& run = *found.add_runs();
      run.set_digest(digest);
      run.set_uuid(copy.domain->uuid());
      run.set_host(copy.host->name());
      run.set_name(copy.domain->name());
      if (copy.image != nullptr) run.set_guest(copy.image->spec().vm());
      run.set_age_ms(std::max<int64_t>((model.awake() - *copy.host->heard_at) / 1ms, 0));
      run.set_is_in_doubt(!copy.host->report->census().doubt().empty());
    }
  }
  return found;
}

}  // namespace ferry::fleet
