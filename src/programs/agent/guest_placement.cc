// Puts a real VM's memory on the NUMA nodes, and in the pages, that it is to have.
#include "base/files.h"
#include "io/memory/numa.h"
#include "programs/agent/guest.h"
#include "programs/qemu/checks/placement.h"
#include "wire/census.h"

namespace ferry::agent {

Result<> Guest::place() {
  if (!spec().has_machine() || is_enrolled_as_it_runs() || takes_over_a_qemu()) return {};
  const std::filesystem::path& root = runtime_.options.kernel_root;
  const memory::Image& image = memory_->image();
  Result<> done = memory::bind_regions(image.bytes({0, image.pages()}), seating().regions, root);
  if (done && !inherits_memory()) done = memory::check_room_for(seating().regions, root);
  if (done && draws_on_pools()) done = memory::check_fit_for_huge_pages(image.fd(), root);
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

}  // namespace ferry::agent
