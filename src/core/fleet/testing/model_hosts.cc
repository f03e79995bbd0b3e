#include "core/fleet/testing/model_hosts.h"

#include "wire/proof.h"

#include <algorithm>

#include "wire/census.h"
#include "wire/features.h"
#include "wire/receipt.h"
#include "wire/vm.h"

namespace ferry::fleet::testing {
namespace {

using Guest = wire::GuestReport;
using Verdict = wire::Orders::Verdict;
using wire::Outcome;

wire::MigrationReport side_of(const wire::MigrationSpec& spec, wire::Role role) {
  wire::MigrationReport side;
  *side.mutable_spec() = spec;
  side.set_role(role);
  side.set_data_pages(spec.vm().pages());
  return side;
}

bool runs(const ModelHosts::Image& image) {
  return image.guest.state() == Guest::RUNNING || image.guest.state() == Guest::SPLIT;
}

std::string proof_of(const wire::MigrationSpec& spec) { return wire::lock_for(spec.id()); }

}  // namespace

ModelHosts::Host& ModelHosts::add(const std::string& name, const std::string& rack,
                                  uint64_t memory_pages) {
  Host& host = hosts[name];
  host.self.set_host(name);
  host.self.set_rack(rack);
  host.self.set_memory_pages(memory_pages);
  host.self.set_incarnation(++serial_);
  return host;
}

Outcome& ModelHosts::conclude(Host& host, const Image& image, Outcome::Result result,
                              std::optional<wire::MigrationReport> side) {
  Outcome& outcome = *host.self.add_outcomes();
  outcome.set_id(std::to_string(++serial_));
  outcome.set_result(result);
  outcome.set_vm(image.guest.spec().vm());
  outcome.set_generation(image.guest.generation());
  if (side) {
    *outcome.mutable_migration() = side->spec();
    outcome.set_role(side->role());
    *outcome.mutable_last_report() = *side;
  } else if (result == Outcome::DIED) {
    *outcome.mutable_spec() = image.guest.spec();
  }
  return outcome;
}

void ModelHosts::obey(Host& host, const wire::Orders& orders) {
  wire::Report& self = host.self;
  if (orders.incarnation() != self.incarnation() ||
      std::pair(orders.term(), orders.sequence()) <
          std::pair(self.highest_term(), self.orders_sequence())) {
    return;
  }
  self.set_highest_term(orders.term());
  self.set_orders_sequence(orders.sequence());
  host.tells_past = orders.wants_past();
  if (!orders.adopt_level().empty() && orders.adopt_level() == self.level_in_file()) {
    self.set_patch_level(orders.adopt_level());
    self.clear_level_has_changed();
    self.clear_level_in_file();
  }
  if (orders.service() != wire::Orders::UNCHANGED &&
      !(orders.unless_called_safe() && self.stays_closed())) {
    self.set_cordoned(orders.service() != wire::Orders::IN_SERVICE);
    host.draining = orders.service() == wire::Orders::DRAINING;
    if (!self.cordoned()) self.set_safe_to_reboot(false);
    if (!self.cordoned()) self.set_stays_closed(false);
    if (self.cordoned()) self.set_closed_by_term(orders.term());
    if (self.cordoned()) self.set_closed_by_sequence(orders.sequence());
  }
  auto& outcomes = *self.mutable_outcomes();
  for (const std::string& receipt : orders.acknowledged_outcomes()) {
    const auto outcome = std::ranges::find(outcomes, wire::id_in_receipt(receipt), &Outcome::id);
    if (outcome != outcomes.end()) outcomes.erase(outcome);
  }
  for (const wire::Orders::Create& create : orders.create()) {
    if (host.images.contains(name_of(create.spec()))) continue;
    ++creations[name_of(create.spec())];
    Guest& guest = host.images[name_of(create.spec())].guest;
    *guest.mutable_spec() = create.spec();
    guest.set_generation(std::max<uint64_t>(create.spec().restarted_as(), 1));
  }
  for (const wire::Orders::Delete& remove : orders.remove()) {
    std::erase_if(host.images,
                  [&](const auto& entry) { return entry.second.guest.spec().vm() == remove.vm(); });
  }
  for (const wire::SettleDisks& order : orders.settle_disks()) {
    auto& copies = *self.mutable_disks_in_doubt();
    const auto copy = std::ranges::find(copies, order.vm(), &wire::DiskMark::vm);
    if (copy != copies.end()) copy->set_state(order.state());
  }
  for (const wire::Orders::Verify& verify : orders.verify()) {
    for (const auto& [name, image] : host.images) {
      if (image.guest.spec().vm() != verify.vm()) continue;
      conclude(host, image, Outcome::VERIFIED, {}).set_id(verify.id());
    }
  }
  for (const wire::Orders::Migrate& order : orders.migrate()) migrate(host, order);
  for (const Verdict& verdict : orders.verdicts()) judge(host, verdict);
}

void ModelHosts::migrate(Host& host, const wire::Orders::Migrate& order) {
  const wire::MigrationSpec& spec = order.spec();
  const auto found = host.images.find(name_of(spec.vm()));
  if (spec.source() == host.self.host()) {
    if (found == host.images.end()) return;
    Image& image = found->second;
    if (!image.outbound && !order.ticket().empty() && image.guest.state() == Guest::RUNNING &&
        image.guest.generation() == spec.generation()) {
      image.outbound = side_of(spec, wire::SOURCE);
      if (spec.vm().has_machine()) image.guest.mutable_condition()->set_domain("<domain/>");
    }
    if (image.outbound && image.outbound->spec().id() == spec.id()) {
      image.allowed = !order.wait();
      image.precedence = order.precedence();
    }
  } else if (found == host.images.end()) {
    Image& image = host.images[name_of(spec.vm())];
    *image.guest.mutable_spec() = spec.vm();
    image.guest.set_generation(spec.generation() + 1);
    image.guest.set_state(Guest::INCOMING);
    image.guest.set_arrived_by(spec.id());
    image.inbound = side_of(spec, wire::DESTINATION);
    const bool lacks_xml = spec.vm().has_machine() && order.domain().empty();
    const bool refuses =
        host.refuses || (!rejected.empty() && spec.vm().name().starts_with(rejected));
    if (host.self.cordoned() || refuses || lacks_xml) image.inbound->set_state(wire::REFUSING);
  }
}

void ModelHosts::judge(Host& host, const Verdict& verdict) {
  for (auto& [vm, image] : host.images) {
    if (wire::opens(verdict.proof(), image.guest.lock())) {
      conclude(host, image, Outcome::COMPLETED, image.outbound);
      host.images.erase(std::string(vm));
      return;
    }
    if (image.inbound && image.inbound->spec().id() == verdict.migration()) {
      if (verdict.kind() == Verdict::SOURCE_DEAD) return end_inbound(host, image);
      if (!image.inbound->committed()) image.inbound->set_state(wire::REFUSING);
    }
    if (!image.outbound || image.outbound->spec().id() != verdict.migration()) continue;
    if (!image.outbound->committed()) {
      conclude(host, image, Outcome::ABORTED, std::exchange(image.outbound, {}));
    } else if (verdict.kind() == Verdict::DESTINATION_DEAD) {
      conclude(host, image, Outcome::LOST, std::exchange(image.outbound, {}));
      image.guest.set_state(Guest::KEPT);
    }
  }
}

void ModelHosts::end_inbound(Host& host, Image& image) {
  const bool whole = image.inbound->state() == wire::FINISHING;
  const auto result = whole                        ? Outcome::COMPLETED
                      : image.inbound->committed() ? Outcome::LOST
                                                   : Outcome::ABORTED;
  conclude(host, image, result, std::exchange(image.inbound, {}));
  if (!whole) host.images.erase(std::string(name_of(image.guest.spec())));
}

void ModelHosts::step_inbound(Host& host, Image& image) {
  wire::MigrationReport& in = *image.inbound;
  const std::string vm = name_of(in.spec().vm());
  Host& source = hosts.at(in.spec().source());
  const auto found = source.images.find(vm);
  Image* origin = found == source.images.end() ? nullptr : &found->second;
  wire::MigrationReport* out = origin && origin->outbound ? &*origin->outbound : nullptr;
  if (out && out->spec().id() != in.spec().id()) out = nullptr;

  const bool path =
      host.online() && source.online() && !lanes_are_cut && host.cut_from != source.self.host();
  if (path && origin && origin->guest.state() == Guest::KEPT) {
    origin->guest.set_state(Guest::FROZEN);
    out = &origin->outbound.emplace(side_of(in.spec(), wire::SOURCE));
    out->set_committed(true);
  }
  if (out) out->set_ready(path);
  if (!path) {
    if (image.guest.state() == Guest::SPLIT) in.set_state(wire::PAUSED);
    return;
  }
  if (out == nullptr) return end_inbound(host, image);

  uint64_t slowdown = std::max(host.slowdown, source.slowdown);
  if (host.self.rack() != source.self.rack()) {
    slowdown = std::max(
        {slowdown, uplink_slowdowns[host.self.rack()], uplink_slowdowns[source.self.rack()]});
  }
  const uint64_t arrived =
      std::min(in.data_pages(), in.data_pages_arrived() + pages_per_step / slowdown);
  const auto send = [&] {
    if (measures) {
      out->set_pages_sent(out->pages_sent() + arrived - in.data_pages_arrived());
      out->set_copying_ms(out->copying_ms() + 50);
    }
    in.set_data_pages_arrived(arrived);
  };
  if (in.state() == wire::REFUSING) {
    wire::set_reason(
        conclude(source, *origin, Outcome::ABORTED, std::exchange(origin->outbound, {})), refusal);
    origin->guest.set_state(Guest::RUNNING);
    origin->guest.clear_lock();
  } else if (in.state() == wire::FINISHING) {
    conclude(source, *origin, Outcome::COMPLETED, origin->outbound);
    source.images.erase(vm);
  } else if (!out->committed()) {
    if (!origin->allowed || origin->ignores_stop) return;
    if (precopies && arrived < in.data_pages()) return send();
    out->set_committed(true);
    out->set_state(wire::HANDOVER);
    origin->guest.set_state(Guest::FROZEN);
    origin->guest.set_leaving_by(in.spec().id());
    origin->guest.set_lock(wire::lock_for(proof_of(in.spec())));
    *image.guest.mutable_proofs() = origin->guest.proofs();
  } else {
    in.set_committed(true);
    send();
    const bool whole = in.data_pages_arrived() == in.data_pages();
    in.set_state(whole ? wire::FINISHING : wire::TRANSFERRING);
    image.guest.set_state(whole ? Guest::RUNNING : Guest::SPLIT);
    if (whole) image.guest.add_proofs(proof_of(in.spec()));
    out->set_state(wire::TRANSFERRING);
  }
}

void ModelHosts::step() {
  for (auto& [name, host] : hosts) {
    for (auto next = host.images.begin(); next != host.images.end();) {
      Image& image = (next++)->second;
      if (image.guest.state() == Guest::BOOTING) image.guest.set_state(Guest::RUNNING);
      if (image.inbound) step_inbound(host, image);
    }
    if (host.draining && host.images.empty() && wire::is_clear(host.self.census())) {
      host.self.set_safe_to_reboot(true);
    }
    if (host.self.safe_to_reboot()) host.self.set_stays_closed(true);
  }
}

wire::Report ModelHosts::report(const Host& host) const {
  wire::Report report = host.self;
  if (report.has_census()) wire::announce_features(report);
  if (host.tells_past) *report.mutable_past() = host.past;
  for (const auto& [vm, image] : host.images) {
    *report.add_guests() = image.guest;
    if (image.inbound) *report.add_migrations() = *image.inbound;
    if (!image.outbound) continue;
    (*report.add_migrations() = *image.outbound).set_released(image.allowed);
  }
  return report;
}

void ModelHosts::power_off(Host& host) {
  host.powered = host.draining = false;
  host.images.clear();
}

void ModelHosts::power_on(Host& host) {
  host.powered = true;
  ++host.boots;
  host.self.set_incarnation(++serial_);
  host.self.clear_highest_term();
  host.self.clear_orders_sequence();
  host.self.set_cordoned(host.self.stays_closed());
  host.self.clear_safe_to_reboot();
}

void ModelHosts::kill_guest(Host& host, const std::string& vm) {
  const Image& image = host.images.at(vm);
  conclude(host, image, Outcome::DIED, image.outbound ? image.outbound : image.inbound);
  host.images.erase(std::string(vm));
}

int ModelHosts::running_copies(const std::string& vm) const {
  return std::ranges::count_if(hosts, [&](const auto& entry) {
    return entry.second.images.contains(vm) && runs(entry.second.images.at(vm));
  });
}

bool ModelHosts::survives(const std::string& vm) const {
  const auto image_on = [&](const std::string& name) {
    const auto& images = hosts.at(name).images;
    return images.contains(vm) ? &images.at(vm) : nullptr;
  };
  return std::ranges::any_of(hosts, [&](const auto& entry) {
    const Image* image = image_on(entry.first);
    if (image == nullptr) return false;
    if (image->guest.state() <= Guest::RUNNING) return true;
    const Image* origin = image->inbound ? image_on(image->inbound->spec().source()) : nullptr;
    return origin && origin->outbound &&
           origin->outbound->spec().id() == image->inbound->spec().id();
  });
}

}  // namespace ferry::fleet::testing
