#pragma once

#include "io/memory/guest_memory.h"
#include "programs/agent/runtime.h"

namespace ferry::agent {

// The host's images. Each guest has a folder on a tmpfs, with its image and its control block.
// These are named files, so no process's death takes them: only remove() or a reboot does.
//
// A tmpfs gives huge pages to all of its files or to none. So dense images are in --huge-dir if the
// host has one, and all others are in RUN_DIR/small_images.
//
// Freeing an image can take a quarter of a second for each GiB. So that is done on the background
// thread, and the image is charged to the host until it is done. Use it on the host's thread only.
class ImageFolder {
 public:
  // Its pages count as held until the last copy of it is dropped, on any thread.
  using Charge = std::shared_ptr<void>;
  using Memory = std::unique_ptr<memory::GuestMemory>;

  explicit ImageFolder(Runtime& runtime);

  // The folders that hold the guests' folders.
  const std::vector<std::filesystem::path>& parents() const { return parents_; }
  // Makes them if they are missing. It fails unless each is on a tmpfs, as userfaultfd demands.
  Result<> make_parents() const;

  Charge charge(uint64_t pages);
  uint64_t pages_held() const { return pages_held_; }

  // `name` is that of the guest's folder.
  Result<Memory> create(const std::filesystem::path& name, const wire::VmSpec& spec);
  bool has(const std::filesystem::path& name) const;
  // A failure means that the image is of no use to any move, and it is then freed. A lack of
  // descriptors or memory proves no such thing, so that ends the agent, and the next tries again.
  Result<Memory> open(const std::filesystem::path& name) const;
  // For a VM whose QEMU has outlived its process. Every page is dirty.
  Result<Memory> open_running(const std::filesystem::path& name, const wire::VmSpec& spec) const;
  Result<Memory> open_foreign(const std::filesystem::path& name, const wire::VmSpec& spec) const {
    return memory::GuestMemory::open_foreign(find(name), spec);
  }
  std::shared_ptr<memory::GuestMemory> share(Memory memory, Charge charge);
  // Lets an image borrow from the host's pools, if it asks for huge pages.
  void lend_to(const memory::Image& image, const std::filesystem::path& name,
               const wire::VmSpec& spec);
  const memory::PagePools& pools() const { return *pools_; }
  // From now on, gives the pools what they could not take back when an image was freed.
  void keep_repaying();
  // An image that has no charge, because no guest was found for it, is given one.
  void remove(const std::filesystem::path& name, Charge charge = nullptr);

 private:
  std::filesystem::path find(const std::filesystem::path& name) const;

  Runtime& runtime_;
  std::vector<std::filesystem::path> parents_;  // for sparse images first, and for dense ones last
  const std::shared_ptr<memory::PagePools> pools_;
  std::atomic<uint64_t> pages_held_ = 0;
};

}  // namespace ferry::agent
