#include "io/memory/page_pools.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <sstream>
#include <thread>

#include "base/fd.h"
#include "base/files.h"
#include "io/memory/numa.h"

namespace ferry::memory {
namespace {

namespace fs = std::filesystem;
using Pool = PagePools::Pool;

constexpr int64_t kBytesRepaidAtOnce = 128 * kMiB;

int64_t page_bytes(Pool pool) { return pool.page_kib * int64_t{kKiB}; }

std::string name_of(Pool pool) { return fmt::format("hugepages/hugepages-{}kB", pool.page_kib); }

int64_t number_in(const fs::path& file) {
  return std::strtoll(read_file(file).value_or("").c_str(), nullptr, 10);
}

uint64_t inode_of(int fd, const fs::path& path = {}) {
  struct stat file{};
  ::fstatat(fd, path.c_str(), &file, AT_EMPTY_PATH);
  return file.st_ino;
}

// The kernel may do only a part of a change, and the operator may have made another.
int64_t part_done(int64_t asked, int64_t pages_before, int64_t pages_now) {
  return std::clamp(pages_before - pages_now, std::min<int64_t>(asked, 0),
                    std::max<int64_t>(asked, 0));
}

}  // namespace

PagePools::PagePools(fs::path root, fs::path folder)
    : root_(std::move(root)), folder_(std::move(folder)) {
  const MutexLock lock(mutex_);
  std::error_code error;
  for (fs::directory_iterator entry(folder_, error), end; !error && entry != end;
       entry.increment(error)) {
    recall(*entry);
  }
  for (const auto& [inode, debt] : debts_) std::ignore = save(inode);
}

// A note has the image's path, and then lines of "NODE KIB PAGES". A line that goes on with the
// size of the pool is a change that was about to be made.
void PagePools::recall(const fs::path& note) {
  const uint64_t inode = std::strtoull(note.filename().c_str(), nullptr, 10);
  if (note.filename() != std::to_string(inode)) return;
  Debt& debt = debts_[inode];
  std::istringstream lines(read_file(note).value_or(""));
  std::string line;
  std::getline(lines, line);
  debt.image = line;
  while (std::getline(lines, line)) {
    std::istringstream words(line);
    Pool pool;
    int64_t pages = 0;
    if (!(words >> pool.node >> pool.page_kib >> pages) || pool.page_kib == 0) continue;
    int64_t before = 0;
    debt.pages[pool] += words >> before ? part_done(pages, before, pages_in(pool)) : pages;
  }
}

Result<> PagePools::save(uint64_t inode, const std::string& intent) const {
  const Debt& debt = debts_.at(inode);
  std::string text = debt.image.string() + "\n";
  for (const auto& [pool, pages] : debt.pages) {
    text += fmt::format("{} {} {}\n", pool.node, pool.page_kib, pages);
  }
  return write_file(folder_ / std::to_string(inode), text + intent, Readers::kOwner);
}

int64_t PagePools::read_count(Pool pool, const char* name) const {
  return number_in(folder_of_node(pool.node, root_) / name_of(pool) / name);
}

int64_t PagePools::pages_in(Pool pool) const {
  return read_count(pool, "nr_hugepages") - read_count(pool, "surplus_hugepages");
}

// Pages that a process has reserved and not yet touched count as free, and belong to no node.
int64_t PagePools::spare_pages_in(Pool pool) const {
  int64_t unreserved = -number_in(root_ / "sys/kernel/mm" / name_of(pool) / "resv_hugepages");
  for (const uint32_t node : list_nodes(root_)) {
    unreserved += read_count({node, pool.page_kib}, "free_hugepages");
  }
  const int64_t free = read_count(pool, "free_hugepages");
  return std::max<int64_t>(std::min({pages_in(pool), free, unreserved}), 0);
}

PagePools::Size PagePools::size_of(Pool pool) const {
  const MutexLock lock(mutex_);
  int64_t pages = pages_in(pool);
  for (const auto& [inode, debt] : debts_) {
    pages += debt.pages.contains(pool) ? debt.pages.at(pool) : 0;
  }
  return {static_cast<uint64_t>(pages * page_bytes(pool)),
          static_cast<uint64_t>(spare_pages_in(pool) * page_bytes(pool))};
}

// A negative count is given back.
Result<> PagePools::borrow(uint64_t inode, Pool pool, int64_t pages) {
  const fs::path path = folder_of_node(pool.node, root_) / name_of(pool) / "nr_hugepages";
  const int64_t before = pages_in(pool);
  const std::string intent = fmt::format("{} {} {} {}\n", pool.node, pool.page_kib, pages, before);
  if (Result<> noted = save(inode, intent); !noted) return noted;
  const std::string size = fmt::format("{}\n", before - pages);
  const Fd file(::open(path.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC));
  Result<> written;
  if (!file || ::write(file.get(), size.data(), size.size()) < 0) {
    written = fail_with_errno("can't write " + path.string());
  }
  const int64_t done = part_done(pages, before, pages_in(pool));
  debts_.at(inode).pages[pool] += done;
  std::ignore = save(inode);  // or the intent stays, which says the same
  if (written && done != pages) return fail("the kernel did not resize its pool of huge pages");
  return written;
}

// Returns false once there is nothing to try. A pool that can't grow is added to `full`.
bool PagePools::repay_some(std::set<Pool>& full) {
  const MutexLock lock(mutex_);
  for (auto& [inode, debt] : debts_) {
    if (debt.holders > 0 || inode_of(AT_FDCWD, debt.image) == inode) continue;
    std::erase_if(debt.pages, [](const auto& entry) { return entry.second <= 0; });
    if (debt.pages.empty()) {
      ::unlink((folder_ / std::to_string(inode)).c_str());
      debts_.erase(uint64_t{inode});
      return true;
    }
    for (const auto& [pool, owed] : debt.pages) {
      if (full.contains(pool)) continue;
      // The image's memory is not free until its last process has ended.
      const auto spare = static_cast<int64_t>(read_node_memory(pool.node, root_).spare_bytes);
      const int64_t step = std::max<int64_t>(kBytesRepaidAtOnce / page_bytes(pool), 1);
      const int64_t pages = std::min({owed, step, spare / page_bytes(pool)});
      if (pages == 0 || !borrow(inode, pool, -pages)) full.insert(pool);
      return true;
    }
  }
  return false;
}

void PagePools::repay() {
  // The rest lets in a thread that waits for the lock.
  for (std::set<Pool> full; repay_some(full);) std::this_thread::sleep_for(200us);
}

PagePools::Loan::Loan(std::shared_ptr<PagePools> pools, const fs::path& image, int image_fd,
                      wire::Regions regions)
    : pools_(std::move(pools)), inode_(inode_of(image_fd)), regions_(std::move(regions)) {
  const MutexLock lock(pools_->mutex_);
  Debt& debt = pools_->debts_[inode_];
  debt.image = image;
  ++debt.holders;
}

PagePools::Loan::~Loan() {
  {
    const MutexLock lock(pools_->mutex_);
    --pools_->debts_[inode_].holders;
  }
  pools_->repay();
}

Result<PagePools::Freed> PagePools::Loan::draw(uint32_t page_kib, uint64_t bytes,
                                               const wire::Binding& binding) {
  const MutexLock lock(pools_->mutex_);
  Pool best{0, page_kib};
  std::tuple<bool, bool, int64_t> best_rank;
  for (const uint32_t node : list_nodes(pools_->root_)) {
    const bool is_named = binding.nodes.contains(node);
    if (binding.mode == wire::Pins::STRICT && !is_named) continue;
    const int64_t spare = pools_->spare_pages_in({node, page_kib});
    const std::tuple rank(credit_[{node, page_kib}] > 0, is_named && spare > 0, spare);
    if (rank < best_rank) continue;
    best.node = node;
    best_rank = rank;
  }

  const uint64_t size = page_bytes(best);
  auto left = static_cast<int64_t>(wire::pooled_pages(regions_, page_kib) * kPageBytes / size);
  for (const auto& [pool, pages] : pools_->debts_.at(inode_).pages) {
    left -= pool.page_kib == page_kib ? pages : 0;
  }
  uint64_t& credit = credit_[best];
  // An agent that crashed, or a try that failed, has freed memory that the image did not take.
  if (credit == 0 && left <= 0) {
    if (Result<> room = check_room_on({best.node}, bytes, pools_->root_); !room) {
      return fail(room.error());
    }
    credit = bytes;
  }
  if (credit == 0) {
    const auto wanted = static_cast<int64_t>((bytes + size - 1) / size);
    const int64_t pages = std::min({wanted, left, std::get<int64_t>(best_rank)});
    if (pages == 0) {
      return fail(fmt::format("no room: the host's pool has too few free huge pages of {} MiB",
                              size / kMiB));
    }
    if (Result<> lent = pools_->borrow(inode_, best, pages); !lent) return fail(lent.error());
    credit = pages * size;
  }
  bytes = std::min(bytes, credit);
  credit -= bytes;
  return Freed{best.node, bytes};
}

}  // namespace ferry::memory
