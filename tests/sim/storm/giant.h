#pragma once

#include <map>

#include "core/migration/destination.h"
#include "core/migration/source.h"
#include "tests/sim/random.h"
#include "tests/sim/storm/link.h"

namespace ferry::sim {

struct Uplink {
  Link to_source;
  Link to_destination;
};

// Both real sides of a huge guest's migration, halfway through post-copy. It has page sets, but no
// pages, and so checks nothing: it is for measuring.
class Giant final : migration::SourceMemory {
 public:
  Giant(Scheduler& scheduler, Random& random, Uplink& uplink, uint64_t pages);

  // While the link is cut: the source's agent is replaced, and its mirror goes with it.
  void restart_source();
  // Blocks every vCPU on a missing page, and forgets the figures so far.
  void block_vcpus();

  // Since then.
  std::optional<Time> installed_at;
  std::optional<Time> unblocked_at;
  std::optional<Time> agreed_at;
  uint64_t reconcile_bytes = 0;

 private:
  struct Lane {
    std::shared_ptr<Stream> to_source = std::make_shared<Stream>();
    std::shared_ptr<Stream> to_destination = std::make_shared<Stream>();
  };

  uint64_t zeros_end(PageIndex page) const override { return page.value; }
  uint64_t dirty_word(uint64_t /*index*/) const override { return 0; }
  void clear_dirty(migration::PageRange /*range*/) override {}
  void save_state(std::string_view /*state*/) override {}
  std::string_view saved_state() const override { return {}; }
  uint64_t data_pages() const override { return pages_; }
  migration::PageRanges busy_pages(size_t /*most_ranges*/) const override { return {}; }

  void poll();
  void carry_out(migration::Effect& effect, wire::Role role);
  void dial(migration::LaneId id);
  void connect(migration::LaneId id);

  Scheduler& scheduler_;
  Random& random_;
  Uplink& uplink_;
  const uint64_t pages_;
  std::vector<uint64_t> held_;
  migration::SourceRecord source_record_{};
  migration::DestinationRecord destination_record_{};
  std::optional<migration::Source> source_;
  std::optional<migration::Destination> destination_;
  std::map<migration::LaneId, Lane> lanes_;
  std::vector<uint64_t> awaited_;
  Time alarm_at_ = Time::max();
};

}  // namespace ferry::sim
