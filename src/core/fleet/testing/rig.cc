#include "core/fleet/testing/rig.h"

#include <fmt/format.h>
#include <google/protobuf/text_format.h>

#include "base/check.h"
#include "core/fleet/testing/invariants.h"

namespace ferry::fleet::testing {

records::Vm* record_of(Store& store, const std::string& name) {
  for (auto& [key, record] : store) {
    if (record.vm().spec().name() == name) return record.mutable_vm();
  }
  return nullptr;
}

Rig::Rig(int racks, int hosts_per_rack, uint32_t host_mib, Settings settings, uint64_t seed)
    : random(seed), settings_(settings) {
  settings_.check = check_invariants;
  for (int rack = 0; rack < racks; ++rack) {
    for (int host = 0; host < hosts_per_rack; ++host) {
      const ListedHost listed{fmt::format("r{}h{}", rack, host), fmt::format("r{}", rack)};
      hosts.add(listed.name, listed.rack, host_mib * kMiB / kPageBytes);
      hosts_file.push_back(listed);
    }
  }
  elect();
  run(settings.settle_time + kStep);
}

void Rig::elect() {
  std::vector<records::Record> records;
  for (const auto& [key, record] : store) records.push_back(record);
  const Leadership leadership{
      cell_id, Term(++term_), now, to_seconds(now.time_since_epoch()), [this] { return random(); },
      store_id};
  cell = std::make_unique<Cell>(leadership, settings_, records);
  cell->set_hosts(hosts_file);
  writes_.clear();
  for (auto& [name, link] : links_) link.up = false;
}

void Rig::exchange(const std::string& name, ModelHosts::Host& host) {
  Link& link = links_[name];
  if (link.power_on_at && now >= *link.power_on_at) {
    link.power_on_at.reset();
    host.self.set_patch_level("new");
    hosts.power_on(host);
  }
  if (!host.online() || !cell) {
    link.up = false;
    return;
  }
  if (!std::exchange(link.up, true)) {
    link.reports.clear();
    cell->handle_connected(HostId(name), now);
  }
  for (; !link.orders.empty() && random() % 4 > 0; link.orders.pop_front()) {
    hosts.obey(host, link.orders.front());
  }
  link.reports.push_back(hosts.report(host));
  for (; !host.lags && !link.reports.empty() && random() % 4 > 0; link.reports.pop_front()) {
    cell->handle_report(link.reports.front(), now);
  }
}

void Rig::apply(Effects effects) {
  if (effects.superseded_by) {
    FERRY_CHECK(hosts_may_lie);
    return elect();
  }
  if (!effects.writes.empty()) writes_ = std::move(effects.writes);
  for (auto& [host, orders] : effects.orders) {
    links_[host.value].orders.push_back(std::move(orders));
  }
  for (auto& [id, reply] : effects.replies) reply_ = std::move(reply);
  for (const Probe& probe : effects.probes) {
    if (!hosts.hosts.contains(probe.host.value)) continue;
    cell->handle_probe(probe, hosts[probe.host.value].powered ? Power::kOn : Power::kOff, now);
  }
  for (const Patch& patch : effects.patches) {
    if (!reboots_safe_hosts) break;
    ModelHosts::Host& host = hosts[patch.host.value];
    if (!host.powered || host.self.incarnation() != patch.incarnation.value) continue;
    FERRY_CHECK(host.images.empty());
    hosts.power_off(host);
    links_[patch.host.value].power_on_at = now + 5s;
  }
  std::ranges::move(effects.unmovable_guests, std::back_inserter(unmovable_guests));
  events.insert(events.end(), effects.events.begin(), effects.events.end());
}

void Rig::step() {
  now += kStep;
  hosts.step();
  for (auto& [name, host] : hosts.hosts) exchange(name, host);
  if (cell && store_answers && !writes_.empty()) {
    for (Write& write : std::exchange(writes_, {})) {
      write.record ? void(store[write.key] = std::move(*write.record))
                   : void(store.erase(write.key));
    }
    cell->handle_written();
  }
  if (cell) apply(cell->poll(now));
  after_step();
}

void Rig::run(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Rig::run_until(const std::function<bool()>& done, Duration limit) {
  for (const Time end = now + limit; !done(); step()) {
    if (now >= end) return false;
  }
  return true;
}

api::Reply Rig::command(const std::string& text) {
  api::Command command;
  FERRY_CHECK(google::protobuf::TextFormat::ParseFromString(text, &command));
  FERRY_CHECK(run_until([&] { return cell->status().ready(); }));
  reply_.reset();
  cell->handle_command(CommandId(1), command, now);
  FERRY_CHECK(run_until([&] { return reply_.has_value(); }));
  return *reply_;
}

void Rig::create(const std::string& name, const std::string& host, uint32_t mib,
                 const std::string& more) {
  FERRY_CHECK(command(fmt::format("create_vm {{ id: '{}' host: '{}' memory_mib: {} {} }}", name,
                                  host, mib, more))
                  .has_vm());
  FERRY_CHECK(run_until([&] { return vm(name).state() == api::Vm::running; }));
}

api::Reply Rig::submit(const std::string& request, const std::string& id) {
  return command(fmt::format("submit_job {{ id: '{}' request {{ {} }} }}", id, request));
}

api::Job Rig::finish(const std::string& id) {
  run_until([&] { return job(id).state() >= api::Job::cancelled; });
  return job(id);
}

ModelHosts::Host& Rig::await(const std::string& vm, wire::GuestReport::State state) {
  ModelHosts::Host* found = nullptr;
  FERRY_CHECK(run_until([&] {
    for (auto& [name, host] : hosts.hosts) {
      if (host.images.contains(vm) && host.images.at(vm).guest.state() == state) found = &host;
    }
    return found != nullptr;
  }));
  return *found;
}

}  // namespace ferry::fleet::testing
