#pragma once

#include "io/memory/foreign_ram.h"
#include "programs/qemu/checks/source_facts.h"
#include "programs/qemu/links/qmp.h"
#include "programs/qemu/writes/written_pages.h"

namespace ferry::qemu {

// Fails unless Ferry has been tested with this version of QEMU as a source that it did not start.
// Nothing promises that the human monitor's words, or the saved stream, stay as they are.
Result<> check_version(Qmp& monitor);
Result<> check_version(int64_t major, int64_t minor);
bool is_qualified_version(int64_t major, int64_t minor);

// A block that only QEMU writes, such as a card's ROM or the tables that firmware reads.
bool is_rom(const std::string& block);

// QEMU's RAM blocks, as its monitor places them. The backends stand for the image. The others, such
// as firmware and video memory, travel with the devices' state.
//
// QEMU 7.2 can place only what the guest has mapped. So there the cards' ROMs and the tables that
// firmware reads are left out, unless QEMU's log has given them, and the destination keeps its own.
// Any other unplaced block fails.
class Blocks {
 public:
  // To check a block, QEMU reads from each of its mapped ranges, and we must read the same. That
  // takes about 80 commands, so a list that has passed once need not be checked again.
  enum class Check { kAll, kUnlisted };

  // `local_xml` is from libvirt::local_xml().
  static Result<Blocks> find(Qmp& monitor, pid_t qemu, const std::string& local_xml, Check check);

  const memory::ForeignLayout::Parts& backends() const { return backends_; }
  const BlockPlaces& places() const { return places_; }  // of the backends
  // The same by their addresses, for a QEMU that maps the image itself, and has it at that one.
  Result<BlockPlaces> places_in(uint64_t address, uint64_t pages) const;

  // Makes what QEMU's migration would have written with x-ignore-shared, out of what
  // xen-save-devices-state has. The VM must be stopped. Blocks that are `kept` are not read.
  Result<std::string> make_stream(std::string_view machine, std::string_view devices,
                                  const KeptBlocks& kept = {}) const;

 private:
  Result<std::string> ram_section(const KeptBlocks& kept) const;

  pid_t qemu_ = 0;
  memory::ForeignLayout::Parts backends_{};
  BlockPlaces places_;
  std::vector<RamBlock> in_image_;
  std::vector<RamBlock> others_;
  // The streams of machine types up to 2.3 have neither, and their QEMU can't read them.
  bool has_configuration_ = true;
  bool has_footers_ = true;
};

}  // namespace ferry::qemu
