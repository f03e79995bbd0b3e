#include "programs/qemu/writes/migration_settings.h"

#include <fmt/format.h>

#include <sstream>

namespace ferry::qemu {
namespace {

using boost::json::array;
using boost::json::object;

constexpr int64_t kFirstWithAcknowledgement = 10;  // of the versions that Ferry takes

// QEMU completes when less is left than it sends within the downtime limit. While it hurries that
// is at most 8 MB, and the ballast counts as 16 MiB. While it rests that must not round to zero, or
// it would not look for written pages as it wakes.
constexpr int64_t kDowntimeMs = 1;
constexpr int64_t kLiftingDowntimeMs = 2'000'000;  // the most that QEMU allows
constexpr int64_t kHurryingBytesPerS = 8'000'000'000;
constexpr int64_t kRestingBytesPerS = 2000;
constexpr int64_t kBallastBits = 16 * kMiB;  // QEMU counts a byte for each
constexpr int64_t kBallastGranule = 64 * kKiB;
constexpr const char* kBallast = "ferry-ballast";

std::string spaced(std::string_view name) { return fmt::format(" {} ", name); }

// libvirt needs its events whatever we do.
Result<> set_capabilities(Qmp& monitor, std::string_view wanted) {
  const Result<Json> all = monitor.call("query-migrate-capabilities");
  if (!all) return fail(all.error());
  array changes;
  for (const Json& each : items_at(*all, "")) {
    const std::string name = text_at(each, "/capability");
    const bool is_wanted = wanted.find(spaced(name)) != std::string_view::npos;
    if (name == "events" || is_wanted == flag_at(each, "/state")) continue;
    changes.push_back(object{{"capability", name}, {"state", is_wanted}});
  }
  return monitor.order("migrate-set-capabilities", {{"capabilities", std::move(changes)}});
}

// The mapping keeps the disks' own bitmaps out of the stream.
Result<> add_ballast(Qmp& monitor) {
  Result<> done = monitor.order(
      "blockdev-add",
      {{"driver", "null-co"}, {"node-name", kBallast}, {"size", kBallastBits * kBallastGranule}});
  if (!done) return done;
  done = monitor.order("block-dirty-bitmap-add",
                       {{"node", kBallast}, {"name", "b"}, {"granularity", kBallastGranule}});
  if (!done) return done;
  const Json bitmap = object{{"name", "b"}, {"alias", "b"}};
  const Json node = object{{"node-name", kBallast}, {"alias", "n"}, {"bitmaps", array(1, bitmap)}};
  return monitor.order("migrate-set-parameters", {{"block-bitmap-mapping", array(1, node)}});
}

Result<> remove_ballast(Qmp& monitor) {
  const Result<> removed = monitor.order("blockdev-del", {{"node-name", kBallast}});
  return removed || removed.error().starts_with("Failed to find node") ? Result<>() : removed;
}

// QEMU 10's emulator protects the first block of its memory again, whichever it has looked at. So
// it misses writes to any other, and ends if another is larger. It lists them by size.
Result<bool> is_ram_first_and_alone(Qmp& monitor) {
  const Result<Json> backends = monitor.call("query-memdev");
  if (!backends) return fail(backends.error());
  const Result<std::string> blocks = monitor.ask_in_words("info ramblock");
  if (!blocks) return fail(blocks.error());
  std::istringstream largest(blocks->substr(blocks->find('\n') + 1));
  std::string name;
  std::string page_size;
  std::string unit;
  uint64_t offset = 0;
  return largest >> name >> page_size >> unit >> std::hex >> offset && offset == 0 &&
         items_at(*backends, "").size() == 1 && name.ends_with(text_at(*backends, "/0/id"));
}

}  // namespace

LogKind best_log_kind(int64_t major_version, bool has_kvm) {
  if (major_version >= kFirstWithAcknowledgement) {
    return has_kvm ? LogKind::kRacesWithStop : LogKind::kAcknowledged;
  }
  return has_kvm ? LogKind::kBallasted : LogKind::kLosesWrites;
}

Result<LogKind> find_log_kind(Qmp& monitor, std::string_view arguments) {
  if (arguments.find("free-page-hint") != std::string_view::npos) return LogKind::kSkipsFreePages;
  const Result<Json> version = monitor.call("query-version");
  if (!version) return fail(version.error());
  const Result<Json> kvm = monitor.call("query-kvm");
  if (!kvm) return fail(kvm.error());
  const bool is_emulated = !flag_at(*kvm, "/enabled");
  const LogKind best = best_log_kind(number_at(*version, "/qemu/major"), !is_emulated);
  if (best != LogKind::kAcknowledged) return best;
  const Result<bool> is_sound = is_ram_first_and_alone(monitor);
  if (!is_sound) return fail(is_sound.error());
  return *is_sound ? LogKind::kAcknowledged : LogKind::kLosesWrites;
}

std::string why_unusable(LogKind kind) {
  switch (kind) {
    case LogKind::kAcknowledged:
    case LogKind::kBallasted:
      return "";
    case LogKind::kLosesWrites:
      return "it runs without KVM, and its emulator's dirty log misses writes";
    case LogKind::kSkipsFreePages:
      return "its balloon has free page hinting, which takes pages out of QEMU's dirty log";
    case LogKind::kRacesWithStop:
      return "under KVM, the dirty log of QEMU 10 may end the VM as it stops";
    case LogKind::kUntried:
      return "Ferry has not been tested with the dirty log of its version of QEMU";
    default:
      return "its QEMU has yet to say whether it can track its writes";
  }
}

Result<MigrationSettings> MigrationSettings::read(Qmp& monitor) {
  const Result<Json> parameters = monitor.call("query-migrate-parameters");
  if (!parameters) return fail(parameters.error());
  const std::string mode = text_at(*parameters, "/mode");
  if (!text_at(*parameters, "/tls-creds").empty() || (!mode.empty() && mode != "normal")) {
    return fail("somebody has set QEMU's `tls-creds` or `mode` for a migration");
  }
  const Result<Json> all = monitor.call("query-migrate-capabilities");
  if (!all) return fail(all.error());
  std::string names;
  for (const Json& each : items_at(*all, "")) {
    if (flag_at(each, "/state")) names += spaced(text_at(each, "/capability"));
  }
  MigrationSettings settings{number_at(*parameters, "/max-bandwidth"),
                             number_at(*parameters, "/downtime-limit")};
  if (names.size() > settings.capabilities.size()) return fail("QEMU has too many capabilities on");
  std::ranges::copy(names, settings.capabilities.begin());
  return settings;
}

// QEMU can't forget a mapping of bitmaps, but uses it only under a capability with which libvirt
// always sets its own.
Result<> MigrationSettings::restore(Qmp& monitor) const {
  Result<> done = set_capabilities(monitor, {capabilities.data(), capabilities.size()});
  if (!done) return done;
  const Result<Json> current = monitor.call("query-migrate-parameters");
  if (!current) return fail(current.error());
  object changes;
  if (const int64_t rate = number_at(*current, "/max-bandwidth");
      rate == kHurryingBytesPerS || rate == kRestingBytesPerS) {
    changes["max-bandwidth"] = bytes_per_s;
  }
  if (const int64_t limit = number_at(*current, "/downtime-limit");
      limit == kDowntimeMs || limit == kLiftingDowntimeMs) {
    changes["downtime-limit"] = downtime_ms;
  }
  if (text_at(*current, "/block-bitmap-mapping/0/node-name") == kBallast) {
    changes["block-bitmap-mapping"] = array();
  }
  done = monitor.order("migrate-set-parameters", std::move(changes));
  return done ? remove_ballast(monitor) : done;
}

// The capabilities come first, since QEMU refuses them while somebody else's migration runs.
Result<> set_up_log(Qmp& monitor, LogKind kind) {
  if (const std::string why = why_unusable(kind); !why.empty()) return fail(why);
  const bool is_ballasted = kind == LogKind::kBallasted;
  Result<> done =
      set_capabilities(monitor, is_ballasted ? " dirty-bitmaps " : " return-path switchover-ack ");
  if (done && is_ballasted) done = remove_ballast(monitor);
  if (done && is_ballasted) done = add_ballast(monitor);
  if (!done) return done;
  return monitor.order("migrate-set-parameters",
                       {{"downtime-limit", kDowntimeMs}, {"max-bandwidth", kHurryingBytesPerS}});
}

Result<> set_pace(Qmp& monitor, Pace pace) {
  const int64_t rate = pace == Pace::kHurrying ? kHurryingBytesPerS : kRestingBytesPerS;
  return monitor.order("migrate-set-parameters", {{"max-bandwidth", rate}});
}

Result<> check_ballast_holds(Qmp& monitor) {
  const Result<Json> current = monitor.call("query-migrate-parameters");
  if (!current) return fail(current.error());
  if (number_at(*current, "/downtime-limit") == kDowntimeMs) return {};
  return fail("somebody has changed QEMU's downtime limit");
}

Result<> lift_ballast(Qmp& monitor) {
  return monitor.order("migrate-set-parameters", {{"downtime-limit", kLiftingDowntimeMs}});
}

}  // namespace ferry::qemu
