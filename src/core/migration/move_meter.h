#pragma once

#include <optional>

#include "core/migration/page_server.h"
#include "wire/control.pb.h"

namespace ferry::migration {

// What a source measures of its own move, for its reports. It is kept in no record, so an agent
// that restarts counts from zero.
class MoveMeter {
 public:
  explicit MoveMeter(uint64_t image_pages) : image_pages_(image_pages) {}

  void on_sent(uint64_t pages) { pages_sent_ += pages; }
  void on_another_pass() { ++later_passes_; }
  // It holds until the next call.
  void set_copying(bool is_copying, Time now);
  // The copies as the latest dirty sync left them. To repeat a count changes nothing.
  void on_counted(const PageServer::Copies& copies, Time now);

  void add_to(wire::MigrationReport& report, Time now) const;

 private:
  struct Count {
    PageServer::Copies copies;
    Time at;
  };
  // A write shows only by spoiling a good copy. So each second counts by the share of the image
  // that had one: 100 pages spoiled in 2 s, with a quarter of the image good, are 200 pages a
  // second.
  struct Writes {
    double spoiled_pages = 0;
    double watched_s = 0;

    double pages_per_s() const { return watched_s > 0 ? spoiled_pages / watched_s : 0; }
  };

  const uint64_t image_pages_;
  uint64_t pages_sent_ = 0;
  uint32_t later_passes_ = 0;
  Duration copied_for_{};  // before `copying_since_`
  std::optional<Time> copying_since_;

  std::optional<Count> latest_;
  bool has_stood_ = false;  // since that count
  Writes all_writes_;
  // While a move stands, a busy guest runs out of copies to spoil, and so seems calm. These leave
  // such times out.
  Writes writes_while_copying_;
};

}  // namespace ferry::migration
