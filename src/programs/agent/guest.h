#pragma once

#include "io/memory/userfault.h"
#include "programs/agent/machine.h"
#include "programs/agent/preflight.h"
#include "programs/agent/process.h"

namespace ferry::agent {

// One guest process on this host. It has a folder under the run folder, which holds its identity,
// its socket, its process id, its output, and its tombstone: the outcome to report if a later agent
// finds the process gone. Its image is in the ImageFolder, under the same name. Use it on the
// host's thread only.
class Guest final : public host::Guest, public std::enable_shared_from_this<Guest> {
 public:
  // With a null `charge` it is a stand-in, which has no image.
  Guest(Machine& machine, wire::VmSpec spec, Generation generation, ImageFolder::Charge charge);

  // Finds the guest of a folder that an earlier agent left. Null if its process is gone.
  static Result<std::shared_ptr<Guest>> find(Machine& machine, const std::filesystem::path& folder);
  static Result<std::shared_ptr<Guest>> find(Machine& machine, const LiveGuest& live);
  // The same for a guest whose process is gone. Null unless it was moving, and has left its image.
  static std::shared_ptr<Guest> find_image(Machine& machine, const std::filesystem::path& folder);
  // Or a real VM whose QEMU has outlived that process. It gets a new one.
  static Result<std::shared_ptr<Guest>> find_enrolled(Machine& machine,
                                                      const std::filesystem::path& folder);
  static wire::Outcome read_tombstone(const std::filesystem::path& folder);

  Result<> create_memory();
  void set_block(std::shared_ptr<const memory::ControlBlock> block) { block_ = std::move(block); }
  // At every tick: notes which pages are busy, and whether the image and the folder are still
  // whole.
  void inspect();

 private:
  // guest.cc: the process and its folder.
  bool can_launch_at_once() override;
  Result<> launch() override;
  Result<> verify(OnVerified on_verified) override;
  void kill() override;
  void ask_to_release() override;
  void let_go() override;
  bool ask_to_end() override;
  bool has_hypervisor() const override { return hypervisor() != 0; }
  pid_t hypervisor() const;  // zero for a model, and once QEMU has ended
  bool save_tombstone(const wire::Outcome& tombstone) override;
  void erase_tombstone() override;
  void save_sharing() override;
  void restore_seating(wire::Pins pins);
  void erase() override;
  wire::Report make_identity() const;
  Result<Process> spawn(const wire::Report& who, const Fd& confinement, int disk) const;
  Result<> run_verifier(const std::filesystem::path& program, OnVerified on_verified);
  void watch(Process process);
  // The first line of the process's output, or a general reason if there is none.
  std::string cause_of_death() const;
  Fd create_file(const char* name) const;
  static Result<Fd> connect(const std::filesystem::path& folder);

  // guest_memory.cc: what it shares with us, and the migrations that use that.
  migration::DestinationRecord& inbound_record() const override { return block_->inbound(); }
  migration::SourceRecord& outbound_record() const override { return block_->outbound(); }
  void clear_copied() override;
  bool image_is_intact() const override { return files_are_intact() && !has_lost_foreign_ram(); }
  bool files_are_intact() const { return !memory_->image().truncated() && !block_->damaged(); }
  bool has_run_mark() const override { return memory_->has_run(); }
  bool open_image() override;
  Result<> promise_memory() override;
  void attach() override;
  void supervise() override;
  wire::GuestCondition supervised_condition() const override;
  host::MigrationPtr make_outbound() override;
  host::MigrationPtr make_inbound() override;
  void introduce_to(host::Migration& inbound) override;
  void owe_room_until_attached();
  void claim_kept_files();
  void set_memory(std::unique_ptr<memory::GuestMemory> memory);
  void make_link(wire::GuestStatus status);
  void reserve_holes();
  void on_attach_answer(Fd& socket);
  void attach_later();
  void attach_without_answer();
  void on_userfault(Fd descriptor);
  Result<> take_descriptors(const wire::GuestStatus& status, std::vector<Fd>& fds);

  // Its process has said that it has left its VM to libvirt. Nothing may end that VM any more.
  static bool is_released(const std::filesystem::path& folder);

  // guest_placement.cc
  bool draws_on_pools() const { return wire::pooled_pages(spec().regions()) > 0; }
  Result<> place();
  void tell_of_huge_pages(const std::string& failure);

  // enrolled_guest.cc: a domain that was enrolled as it ran.
  const memory::ForeignRam* foreign_ram() const;  // null for any other guest
  bool is_enrolled_as_it_runs() const;            // even before it has answered
  void on_process_end();
  bool outlives_its_process() const;
  void revive_after(Duration delay);
  void kill_foreign_qemu();
  pid_t surviving_qemu() const;  // zero unless Ferry started it, and it needs no process
  bool takes_over_a_qemu() const;
  void kill_surviving_qemu();
  // A destination needs that RAM, and its QEMU has ended.
  bool has_lost_foreign_ram() const;

  Machine& machine_;
  Runtime& runtime_;
  const std::filesystem::path folder_;
  const ImageFolder::Charge charge_;
  std::optional<Preflight> preflight_;                // of its next launch
  std::future<Result<disks::DiskFiles>> disk_files_;  // likewise, if it has local disks
  std::shared_ptr<const Process> process_;  // null until it is launched, or if it was found dead
  // For a guest that an earlier agent left, both are null until it has attached. An incoming
  // guest that was refused for lack of room has only the control block.
  std::shared_ptr<memory::GuestMemory> memory_;
  std::shared_ptr<const memory::ControlBlock> block_;
  std::optional<memory::Ledger::Account> early_debt_;  // stands for its image's until then
  std::optional<memory::Userfault> faults_;            // until the destination takes it
  Keeper::Kept kept_faults_;                           // while it arrives
  Keeper::Kept kept_digests_;        // by the last agent, until its source takes them
  std::shared_ptr<GuestLink> link_;  // once it has attached
  bool will_attach_ = false;         // attach_without_answer() is due
  bool reserved_ = false;            // its image has all of its memory, or is being given it
  int fatal_signal_ = 0;             // of its last process, if known
  bool truncated_ = false;           // it truncated its image, and has been killed
  Time revived_at_;
  bool has_had_last_process_ = false;
};

}  // namespace ferry::agent
