#include "programs/guest/memory.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <atomic>
#include <cerrno>
#include <vector>

#include "io/memory/huge_mappings.h"
#include "programs/guest/parallel.h"

namespace ferry::guest {
namespace {

constexpr uint64_t kBitsPerWord = 64;
constexpr uint64_t kWordsPerHugePage = 8;
constexpr size_t kBlocksPerFillBatch = 128;  // 32 MiB

}  // namespace

Result<> register_image(int userfaultfd, uint64_t address, uint64_t bytes) {
  uffdio_api api{
      .api = UFFD_API,
      .features = UFFD_FEATURE_MISSING_SHMEM | UFFD_FEATURE_MINOR_SHMEM | UFFD_FEATURE_THREAD_ID};
  uffdio_register image{.range = {.start = address, .len = bytes},
                        .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_MINOR};
  if (userfaultfd < 0 || ::ioctl(userfaultfd, UFFDIO_API, &api) != 0 ||
      ::ioctl(userfaultfd, UFFDIO_REGISTER, &image) != 0) {
    return fail_with_errno("userfaultfd");
  }
  return {};
}

// No system call reports whether a range is registered, so probe with a UFFDIO_COPY from an
// unmapped address. That changes nothing, and fails with ENOENT only if it is not registered.
bool is_image_registered(int userfaultfd, uint64_t address) {
  constexpr uint64_t kUnmappedAddress = 64 * kKiB;
  uffdio_copy copy{.dst = address, .src = kUnmappedAddress, .len = kPageBytes};
  return ::ioctl(userfaultfd, UFFDIO_COPY, &copy) == 0 || errno != ENOENT;
}

Memory::Memory(memory::SharedFile image, memory::PageLog page_log, uint64_t pages)
    : image_(std::move(image)),
      page_log_(std::move(page_log)),
      pages_(pages),
      has_huge_pages_(memory::has_huge_pages(image_.fd())) {}

Result<Memory> Memory::map(int image_fd, int page_log_fd, uint64_t pages) {
  auto image = memory::SharedFile::map(Fd(image_fd), pages * kPageBytes);
  if (!image) return fail("the image: " + image.error());
  auto page_log = memory::PageLog::adopt(Fd(page_log_fd), pages);
  if (!page_log) return fail("the page log: " + page_log.error());
  return Memory(std::move(*image), std::move(*page_log), pages);
}

Result<> Memory::fill(const Workload& workload) {
  const BootLayout layout(workload, pages_);
  const Texture texture = texture_of(workload);
  std::vector<uint64_t> blocks;
  for (uint64_t block = 0; block < count_blocks(pages_); ++block) {
    if (layout.is_filled(block)) blocks.push_back(block);
  }
  std::atomic<bool> out_of_memory = false;
  in_parallel(blocks.size(), kBlocksPerFillBatch, [&](size_t item) {
    const uint64_t first = blocks[item] * kBlockPages;
    const uint64_t end = std::min(first + kBlockPages, pages_);
    // Saves a fault for each page, and a full tmpfs gives an error instead of SIGBUS.
    // Safe: the range is inside the image, and populating it changes no byte.
    if (out_of_memory ||
        ::madvise(&page(PageIndex(first)), (end - first) * kPageBytes, MADV_POPULATE_WRITE) != 0) {
      out_of_memory = true;
      return;
    }
    for (PageIndex index(first); index.value < end; ++index.value) {
      page(index).write(texture, index, {.version = 1});
    }
  });
  if (out_of_memory) return fail("there is no memory to fill the image");
  return {};
}

Result<> Memory::await_pages() {
  // The file may hold huge pages, parts of which the agent has not installed. Registering for minor
  // faults turns off fault-around; this keeps khugepaged from mapping them whole. A kernel without
  // huge pages answers EINVAL.
  // Safe: the advice covers exactly the image, and changes no byte.
  if (::madvise(image_.data(), pages_ * kPageBytes, MADV_NOHUGEPAGE) != 0 && errno != EINVAL) {
    return fail_with_errno("forbidding huge mappings");
  }
  const int flags = O_CLOEXEC | O_NONBLOCK | UFFD_USER_MODE_ONLY;
  userfaultfd_ = Fd(static_cast<int>(::syscall(SYS_userfaultfd, flags)));
  return register_image(userfaultfd(), address(), pages_ * kPageBytes);
}

void Memory::log_access(PageIndex page, Workload::AccessedBits accessed_bits) const {
  const std::span<uint64_t> words = page_log_.accessed_bits();
  const auto set_accessed = [words](uint64_t index, uint64_t bits) {
    const std::atomic_ref accessed(words[index]);
    if ((accessed.load(std::memory_order_relaxed) & bits) != bits) accessed.fetch_or(bits);
  };
  const uint64_t index = page.value / kBitsPerWord;
  const uint64_t bit = uint64_t{1} << (page.value % kBitsPerWord);
  if (accessed_bits == Workload::page) set_accessed(index, bit);
  if (accessed_bits == Workload::huge) {
    const uint64_t first = index - index % kWordsPerHugePage;
    const uint64_t end = std::min(first + kWordsPerHugePage, words.size());
    for (uint64_t each = first; each < end; ++each) set_accessed(each, ~uint64_t{0});
  }
}

// Write the dirty bit even if it looks set. An agent that clears the bit and then copies the page
// must either see this write in its copy, or find the bit set again.
void Memory::log_write(PageIndex page) const {
  const uint64_t bit = uint64_t{1} << (page.value % kBitsPerWord);
  std::atomic_ref(dirty_bits()[page.value / kBitsPerWord]).fetch_or(bit);
}

}  // namespace ferry::guest
