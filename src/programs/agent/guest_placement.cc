// Puts a real VM's memory on the NUMA nodes, and in the pages, that it is to have.
#include "base/files.h"
#include "io/memory/numa.h"
#include "programs/agent/guest.h"
#include "programs/qemu/checks/placement.h"
#include "wire/census.h"

namespace ferry::agent {

Result<> Guest::place() {
  if (!spec().has_machine()) return {};
  if (is_enrolled_as_it_runs()) return mark_if_new();
  const std::filesystem::path& root = runtime_.options.kernel_root;
  const memory::Image& image = memory_->image();
  Result<> done = memory::bind_regions(image.bytes({0, image.pages()}), seating().regions, root);
  if (done && !inherits_memory()) done = memory::check_room_for(seating().regions, root);
  if (done && draws_on_pools()) done = memory::check_fit_for_huge_pages(image.fd(), root);
  if (done) done = mark_if_new();
  if (!done) return done;
  wire::Placement placement;
  *placement.mutable_regions() = spec().regions();
  *placement.mutable_repinning() = seating().repinning;
  return write_file(folder_ / qemu::kPlacementFile, placement.SerializeAsString(), Readers::kOwner);
}

void Guest::tell_of_huge_pages(const std::string& failure) {
  if (is_ours() && !write_file(folder_ / qemu::kReservedFile, failure, Readers::kOwner)) {
    reserved_ = false;  // so that it is tried again
  }
}

// The package's prerm looks for this file, and shows its text.
Result<> Guest::mark_if_new() const {
  // Its QEMU would get the library of 0.3, which feigns success for each request that it lacks.
  constexpr std::string_view kUnstarted = "its domain has yet to start\n";
  const std::filesystem::path mark = folder_ / "needs-0.4";
  const std::string_view why = is_enrolled_as_it_runs()    ? "it was enrolled as it ran\n"
                               : spec().regions_size() > 1 ? "its memory is in several parts\n"
                               : draws_on_pools()          ? "it has borrowed huge pages\n"
                               : is_unstarted_vm()         ? kUnstarted
                                                           : "";
  if (!why.empty()) return write_file(mark, why, Readers::kEveryone);
  if (read_file(mark) == kUnstarted) ::unlink(mark.c_str());
  return {};
}

bool Guest::is_unstarted_vm() const {
  const wire::GuestCondition now = condition();
  const bool has_answered = stage() == Stage::kFound || stage() >= Stage::kAttached;
  return spec().has_machine() && !inbound() &&
         (!has_answered || now.awaits_domain() || now.unmovable() == wire::kOutsideFerry);
}

}  // namespace ferry::agent
