#pragma once

#include <list>
#include <map>
#include <set>

#include "core/migration/disk_job.h"
#include "tests/sim/guest.h"
#include "wire/disks.h"

namespace ferry::sim {

struct World;

// Every copy of every local disk, on storage that loses unsynced writes with its power. It checks
// promise 6 whenever a mark, a flush or a loss of power could break it.
class Disks {
 public:
  explicit Disks(World& world) : world_(world) {}

  void on_launch(Guest& guest, const std::string& arrived_by);
  void on_power_loss(Node node);
  void carry_out(Node node, const wire::MigrationSpec& move, wire::Role role,
                 const migration::Record& record, migration::DiskJob& job);

  wire::PoolsView view(Node node) const;
  void replace_mark(Node node, const wire::DiskMark& old, wire::DiskMark::State state);
  // What an operator who looks at both hosts would order for that host's copies in doubt.
  wire::Orders settlements(Node node) const;

  static Contents contents_of(const migration::DiskBlock& block);
  static migration::DiskBytes to_bytes(const std::vector<Contents>& blocks);

 private:
  struct Copy {
    Node node = 0;
    wire::DiskMark mark;
    std::vector<Contents> cache;  // what a read gives
    std::vector<Contents> saved;
    std::set<uint64_t> written;  // by its guest, since its last flush
    wire::DiskPosition noted;
    const Guest* guest = nullptr;
    bool has_run = false;
    // Its guest's rounds.
    std::string tracked_for;
    uint64_t open_round = 0;
    std::set<uint64_t> open;
    std::set<uint64_t> closed;
  };
  // For each block: its contents at the last flush, and all later ones.
  using Truth = std::vector<std::vector<Contents>>;

  Copy& make(Node node, const wire::VmSpec& vm, uint64_t generation, const std::string& arrived_by);
  Copy& true_copy_on(Node node, const wire::MigrationSpec& move);
  Copy& arriving_copy_on(Node node, const wire::MigrationSpec& move);
  void on_run(Copy& copy);
  void write(Copy& copy);
  static void list(Copy& copy, const std::string& move, migration::DiskJob& job);
  static void read(const Copy& copy, migration::DiskJob& job);
  static void store(Copy& copy, const migration::DiskJob& job);
  void check(const std::string& vm) const;

  World& world_;
  std::list<Copy> copies_;
  std::map<std::string, Truth> truths_;
};

}  // namespace ferry::sim
