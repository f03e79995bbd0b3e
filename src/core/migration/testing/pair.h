#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <set>

#include "core/migration/destination.h"
#include "core/migration/source.h"
#include "core/migration/testing/model_disk.h"

namespace ferry::migration::testing {

// A source's image with one byte for each page; 0 is a page of zeros.
class ModelMemory final : public SourceMemory {
 public:
  explicit ModelMemory(uint64_t size);

  uint64_t zeros_end(PageIndex page) const override;
  PageRanges unreadable_pages() const override { return unreadable; }
  std::string why_unreadable() const override { return unreadable.empty() ? "" : "a bad page"; }
  uint64_t dirty_word(uint64_t index) const override { return dirty.word(index); }
  void clear_dirty(PageRange range) override { dirty.erase(range); }
  bool save_state(std::string_view saved) override {
    state = saved;
    return true;
  }
  std::string_view saved_state() const override { return state; }
  bool has_run() const override { return ran; }
  bool has_ended() const override { return ended; }
  bool forget_runs() override {
    ran = ended = false;
    return true;
  }
  uint64_t data_pages() const override { return pages.size() - untouched; }
  PageRanges busy_pages(size_t /*most_ranges*/) const override { return {}; }

  std::vector<uint8_t> pages;
  PageSet dirty;
  PageRanges unreadable;
  std::string state;
  bool ran = false;
  bool ended = false;
  uint64_t untouched = 0;
};

// A frame on its way.
struct Packet {
  LaneId lane;
  wire::Role to;
  wire::LaneMessage message;
  std::vector<uint8_t> pages;

  std::string encode() const;
};

// A real Source and a real Destination, with a network and a guest that do only as they are told.
class Pair {
 public:
  static constexpr uint64_t kReceiver = 77;

  static wire::Orders::Migrate order_for(uint64_t pages, wire::Mode mode = wire::POSTCOPY);
  // Unless it `is_reserved`, the test calls the destination's on_prepared() itself.
  explicit Pair(const wire::Orders::Migrate& order, uint32_t bulk_lanes = 1,
                bool is_reserved = true);

  // Lets both sides act on whatever they were given directly.
  void poll();
  // Delivers the oldest packet that goes the same way on the same lane as this one.
  void deliver(size_t index = 0);
  void receive(LaneId lane, wire::Role to, std::string_view bytes);
  // Time passes, and no packet arrives.
  void wait(Duration duration);
  // Time passes and packets arrive, until the next is one that `stop_at` wants. False if none came.
  bool run_until(const std::function<bool(const Packet&)>& stop_at, Duration limit = 30s);
  void run(Duration limit = 30s);
  // A new agent takes over from the record. The other side is not told.
  void restart(wire::Role role);

  // The guest reads a page wherever it runs, and then writes it if a value is given.
  void touch(uint64_t page, std::optional<uint8_t> value = {});
  bool is_connected(LaneId lane) const { return greeted_.contains(lane); }
  void set_data_pages(uint64_t pages) { memory_.untouched = truth_.size() - pages; }
  // Somebody else resumes the source's guest.
  void resume_on_source() { runs_on_source = memory_.ran = true; }
  // Its source reads garbage there from now on.
  void spoil(uint64_t page) {
    memory_.pages[page] = 0xdd;
    memory_.unreadable.push_back({page, page + 1});
  }
  void set_run_mark() { memory_.ran = true; }
  void set_end_mark() { memory_.ended = true; }
  bool destination_has_it_all() const { return image_ == truth_; }

  // What has arrived and happened since the last call, a line each, bulk and heartbeats aside.
  std::string take_transcript() { return std::exchange(transcript_, {}); }

  std::optional<Source> source;
  std::optional<Destination> destination;
  std::deque<Packet> packets;
  std::function<bool(const Packet&)> loses = [](const Packet&) { return false; };
  bool dials_connect = true;
  bool guests_answer = true;
  GuestAnswer::Kind guests_say = GuestAnswer::Kind::kDone;
  GuestAnswer::Kind waiting_guest_says = GuestAnswer::Kind::kDone;  // to a query
  bool installs_fail = false;
  std::string state = "state";  // what the guest says when it stops
  std::string loaded_state;
  // For a guest with local disks. Their jobs end at once, but for those that `disks_delay` wants.
  std::optional<ModelDisk> disk;
  std::function<bool(wire::Role, const DiskJob&)> disks_delay = [](wire::Role, const DiskJob&) {
    return false;
  };
  Time now{1000s};

  std::optional<wire::Outcome> source_outcome;
  std::optional<wire::Outcome> destination_outcome;
  bool runs_on_source = true;
  bool runs_on_destination = false;
  bool ran_on_both = false;
  bool saw_a_wrong_page = false;
  SourceRecord source_record{};
  DestinationRecord destination_record{};

 private:
  PageSet view(std::vector<uint64_t>& words) const { return {words, truth_.size()}; }
  void build(wire::Role role);
  void carry_out(wire::Role role, Effect& effect);
  void post(wire::Role role, Send& send);
  bool finish_a_disk_job();
  void greet(LaneId lane, const wire::Frame& frame);
  void install(const Install& install, std::span<const std::byte> payload);
  void map(PageRange range);
  void tell(wire::Role role, std::string_view what);

  const uint32_t bulk_lanes_;
  const bool is_reserved_;
  ModelMemory memory_;
  ModelMemory kept_state_{1};   // the destination's
  std::vector<uint8_t> truth_;  // the guest's last write to each page
  std::vector<uint8_t> image_;  // the destination's
  std::vector<uint64_t> copied_;
  std::vector<uint64_t> held_;
  std::vector<uint64_t> provisional_;
  PageSet mapped_;
  uint32_t threads_ = 0;  // each fault is another vCPU's
  std::set<LaneId> greeted_;
  std::set<LaneId> closed_;  // by the death of an agent, or a refusal
  std::vector<LaneId> dials_;
  std::deque<std::pair<wire::Role, DiskJob>> disk_jobs_;
  bool is_queried_ = false;
  std::vector<GuestRequest> asked_of_source_;
  std::vector<GuestRequest> asked_of_destination_;
  std::string transcript_;
};

}  // namespace ferry::migration::testing
