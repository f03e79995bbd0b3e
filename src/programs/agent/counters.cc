#include "programs/agent/counters.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "base/text.h"
#include "base/units.h"

namespace ferry::agent {
namespace {

struct Description {
  const char* name;
  const char* help;
};

constexpr std::array<Description, static_cast<size_t>(Counter::kCount)> kCounters = {{
    {"stale_frames_rejected", "Frames of older epochs that were rejected."},
    {"stale_lanes_reset",
     "Connections of older epochs that were ended with frames perhaps unread."},
    {"duplicate_pages_dropped", "Pages that arrived again and were not installed."},
    {"bad_frames", "Malformed, corrupt or unexpected frames, each of which cost a channel."},
    {"bad_guest_messages", "Answers from guests that made no sense."},
    {"damaged_images", "Guests that were ended because they had truncated their images."},
    {"changes_left_behind", "Always 0: no change to a domain is left on its source."},
    {"refused_connections",
     "Connections that did not prove a right to a migration or to give orders."},
    {"refused_orders", "Orders that were stale, malformed or for another host."},
    {"disk_errors", "Failures to write the run folder or the data folder."},
    {"pauses", "Established channels that were given up."},
    {"probes", "Connections that were tried beside a channel, for a late answer or a better path."},
    {"path_switches", "Changes of a migration's network, segment size or forwarder."},
    {"forwarded_connections", "Lanes and probes of other hosts that went through this one."},
    {"forwarded_bytes", "Bytes passed on for them."},
    {"page_faults", "Faults of incoming guests."},
    {"page_bytes_sent", "Bytes of non-zero pages sent."},
    {"page_bytes_received", "Bytes of non-zero pages received."},
}};

}  // namespace

void Counters::copy_to(wire::Report& report) const {
  for (size_t i = 0; i < kCounters.size(); ++i) {
    (*report.mutable_counters())[kCounters[i].name] = values_[i];
  }
}

std::string Counters::metrics(const wire::Report& report) const {
  const std::string prefix = "ferry_agent_";
  prometheus::Registry registry;
  for (size_t i = 0; i < kCounters.size(); ++i) {
    auto builder = prometheus::BuildCounter().Name(prefix + kCounters[i].name + "_total");
    builder.Help(kCounters[i].help)
        .Register(registry)
        .Add({})
        .Increment(static_cast<double>(values_[i]));
  }
  const auto gauge = [&](const char* name, const char* help) -> auto& {
    return prometheus::BuildGauge().Name(prefix + name).Help(help).Register(registry);
  };

  auto& guests = gauge("guests", "Guests on this host.");
  auto& used = gauge("memory_used_bytes", "Memory given to guests.").Add({});
  for (const wire::GuestReport& guest : report.guests()) {
    guests.Add({{"state", lower_case(wire::GuestReport::State_Name(guest.state()))}}).Increment();
    used.Increment(static_cast<double>(guest.spec().pages() * kPageBytes));
  }
  auto& migrations = gauge("migrations", "Migrations with a side on this host.");
  auto& forwarded = gauge("forwarded_migrations", "Those that go through a third host.").Add({});
  auto& blocked = gauge("blocked_vcpus", "vCPUs that wait for a page.").Add({});
  for (const wire::MigrationReport& migration : report.migrations()) {
    migrations
        .Add({{"role", lower_case(wire::Role_Name(migration.role()))},
              {"network", migration.fallback() ? "fallback" : "main"},
              {"state", lower_case(wire::MigrationState_Name(migration.state()))}})
        .Increment();
    if (!migration.forwarder().empty()) forwarded.Increment();
    blocked.Increment(migration.blocked_vcpus());
  }
  gauge("memory_bytes", "Memory that may be given to guests.")
      .Add({})
      .Set(static_cast<double>(report.memory_pages() * kPageBytes));
  gauge("safe_to_reboot",
        "1 once nothing here is needed, unless a roll may open the host, has failed it, or "
        "still patches it.")
      .Add({})
      .Set(report.safe_to_reboot() && !report.roll_may_open() ? 1 : 0);
  gauge("unacknowledged_outcomes", "Outcomes that no controller has taken yet.")
      .Add({})
      .Set(report.outcomes_size());
  return prometheus::TextSerializer().Serialize(registry.Collect());
}

}  // namespace ferry::agent
