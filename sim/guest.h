#pragma once

#include "migration/page_set.h"
#include "migration/record.h"
#include "migration/source_memory.h"
#include "sim/network.h"

namespace ferry::sim {

class Referee;

constexpr Contents kZeros = 0;
constexpr Contents kGarbage = ~Contents{0};  // never written, or half written

class Bitmap {
 public:
  explicit Bitmap(uint64_t pages) : words(migration::words_for(pages)), pages_(pages) {}
  migration::PageSet set() { return {words, pages_}; }
  bool has(uint64_t page) const { return (words[page / 64] >> (page % 64)) & 1; }
  uint64_t count() const;

  std::vector<uint64_t> words;

 private:
  uint64_t pages_;
};

struct ControlBlock {
  explicit ControlBlock(uint64_t pages) : held(pages), provisional(pages), copied(pages) {}

  migration::SourceRecord outbound{};
  migration::DestinationRecord inbound{};
  Bitmap held;
  Bitmap provisional;
  Bitmap copied;
};

// A guest's process on one host, with all that outlives an agent: image, dirty bits, control block.
class Guest final : public migration::SourceMemory {
 public:
  // It starts empty, and faults on every page.
  Guest(Stage& stage, Referee& referee, Node node, wire::VmSpec spec, uint64_t generation);

  // Runs as a new VM, from memory of its own making.
  void boot();

  // Commands, which take effect later and in order.
  void command(Task task) { process.after(reaction_time_, std::move(task)); }
  void start(const std::string& state);
  void stop();
  void resume();

  // The userfaultfd.
  void map(migration::PageRange range);
  void repeat_faults();
  void release();
  std::function<void(PageIndex)> on_fault;

  // Accesses matter only while it is being moved, so it sleeps at other times.
  void wake();

  uint64_t zeros_end(PageIndex page) const override;
  uint64_t dirty_word(uint64_t index) const override { return dirty_.words[index]; }
  void clear_dirty(migration::PageRange range) override;
  uint64_t data_pages() const override;
  migration::PageRanges busy_pages(size_t most_ranges) const override;

  bool running() const { return run_ == Run::kRunning && process.alive(); }
  std::string state() const { return std::to_string(steps_); }
  bool awaits_pages() const { return registered_; }
  std::string name() const { return fmt::format("{}.{}@h{}", spec.vm(), generation, node); }

  const Node node;
  const wire::VmSpec spec;
  const uint64_t generation;
  Process process;
  ControlBlock block;
  std::vector<Contents> pages;
  wire::Outcome epitaph;

 private:
  enum class Run { kEmpty, kRunning, kStopped };
  struct Vcpu {
    uint64_t page = 0;
    bool blocked = false;
  };

  void tick();
  void access(Vcpu& vcpu);
  void write(uint64_t page);
  void race_with_agent(migration::PageRange range);

  Stage& stage_;
  Referee& referee_;
  const Duration reaction_time_;
  Run run_ = Run::kEmpty;
  bool awake_ = false;
  bool registered_ = true;
  Bitmap mapped_;
  Bitmap dirty_;
  std::vector<Vcpu> vcpus_;
  uint64_t steps_ = 0;  // all of its state
};

}  // namespace ferry::sim
