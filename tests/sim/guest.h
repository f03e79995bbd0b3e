#pragma once

#include "core/migration/page_set.h"
#include "core/migration/record.h"
#include "core/migration/source_memory.h"
#include "tests/sim/network.h"
#include "wire/guest.pb.h"

namespace ferry::sim {

class Checker;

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
  std::string state;
};

// A guest's process on one host, with all that outlives an agent: image, dirty bits, control block.
// The image and the control block outlive the process too.
class Guest final : public migration::SourceMemory {
 public:
  using Status = wire::GuestStatus;
  using OnStatus = std::function<void(Status)>;

  // It starts empty, and faults on every page.
  Guest(Stage& stage, Checker& checker, Node node, wire::VmSpec spec, uint64_t generation);

  // Boots as a new VM, with random memory.
  void boot();

  // Its socket, as in guest.proto. A command takes effect later, even if nobody awaits the answer.
  uint64_t connect() { return ++connections_; }
  void receive(uint64_t connection, const wire::GuestCommand& command, OnStatus answer);
  // It stops unasked, as a hypervisor does at a disk error.
  void stop_by_itself();
  // An operator resumes it while its source has it stopped, and has yet to commit.
  void run_by_itself();
  void shut_down();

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
  bool save_state(std::string_view state) override {
    block.state = state;
    return true;
  }
  std::string_view saved_state() const override { return block.state; }
  bool has_run() const override { return run_mark_; }
  bool forget_runs() override {
    run_mark_ = false;
    return true;
  }
  uint64_t data_pages() const override;
  migration::PageRanges busy_pages(size_t most_ranges) const override;

  bool running() const { return run_ == Status::RUNNING && process.alive(); }
  // Once the process is dead, only an image that has been handed over is of any use.
  bool has_image() const { return process.alive() || (is_in_folder && is_handed_over()); }
  bool is_handed_over() const;
  void lose_dirty_bits() { dirty_.set().erase({0, pages.size()}); }
  bool has_shut_down() const { return run_ == Status::SHUT_DOWN; }
  // The pages that its vCPUs wait for. Empty unless it runs.
  std::vector<uint64_t> blocked_on() const;
  // The kernel finds its writes, as in guest.proto. Otherwise each write sets its bit at once.
  std::vector<uint64_t> digest_words;  // they outlast its agent
  bool sweeps() const { return sweeps_; }
  void race_with_agent(migration::PageRange range);
  bool awaits_pages() const { return registered_; }
  std::string name() const { return fmt::format("{}.{}@h{}", spec.vm(), generation, node); }

  const Node node;
  const wire::VmSpec spec;
  const uint64_t generation;
  Process process;
  ControlBlock block;
  std::vector<Contents> pages;
  wire::Outcome tombstone;
  bool is_in_folder = false;  // its image and its control block have not been removed
  // Breaks the present agent's connection.
  Task hang_up;
  // For its local disk, if it has one.
  Task on_run;
  Task on_step;

 private:
  struct Vcpu {
    uint64_t page = 0;
    bool blocked = false;
  };

  std::string obey(const wire::GuestCommand& command);
  void load(const std::string& state);
  void continue_loading();
  void run();
  std::string state() const;
  void tick();
  void access(Vcpu& vcpu);
  void write(uint64_t page);
  void track(const wire::GuestCommand::Track& command);
  void find_writes(migration::PageRange range);

  Stage& stage_;
  Checker& checker_;
  const Duration reaction_time_;
  bool run_mark_ = false;
  Status::Run run_ = Status::EMPTY;
  uint64_t connections_ = 0;
  uint64_t agent_ = 0;  // the newest connection that has tried to change anything
  bool tracking_ = false;
  bool is_behind_ = false;               // the latest Track has to be repeated
  std::vector<uint64_t> pages_to_load_;  // those that its Load has yet to read
  std::vector<Task> after_loading_;
  bool awake_ = false;
  bool registered_ = true;
  Bitmap mapped_;
  Bitmap dirty_;
  const bool sweeps_;
  Bitmap writable_;                // not protected, if it sweeps
  std::vector<Contents> earlier_;  // what each page held before its last write
  std::vector<Vcpu> vcpus_;
  uint64_t steps_ = 0;  // all of its state
};

}  // namespace ferry::sim
