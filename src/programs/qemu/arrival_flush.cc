#include "programs/qemu/arrival_flush.h"

#include <fcntl.h>
#include <mntent.h>

#include <array>
#include <memory>

#include "base/fd.h"
#include "programs/qemu/domain_xml.h"

namespace ferry::qemu {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLongestUsualFlush = 5s;

bool may_be_mount_point(const fs::path& path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent("/proc/self/mounts", "re"),
                                                    ::endmntent);
  std::array<char, size_t{2} * PATH_MAX> text{};
  for (mntent entry{}; table && ::getmntent_r(table.get(), &entry, text.data(), text.size());) {
    if (path == entry.mnt_dir) return true;
  }
  return !table;
}

// libvirt's files are not ours to open, but any folder of the same file system will do.
Result<> flush(const fs::path& named) {
  std::error_code unknown;
  fs::path path = named;
  while (!fs::exists(path, unknown) && !may_be_mount_point(path)) path = path.parent_path();
  if (fs::path real = fs::canonical(path, unknown); !unknown) path = std::move(real);
  for (;; path = path.parent_path()) {
    if (const Fd opened(::open(path.c_str(), O_RDONLY | O_CLOEXEC)); opened) {
      if (::syncfs(opened.get()) == 0) return {};
      return fail_with_errno("can't flush " + named.string());
    }
    if (may_be_mount_point(path) || !path.has_relative_path()) break;
  }
  ::sync();
  return {};
}

Result<> flush_all(const std::vector<fs::path>& paths) {
  for (const fs::path& path : paths) {
    if (Result<> flushed = flush(path); !flushed) return flushed;
  }
  return {};
}

}  // namespace

// Linux tells the next flush of a file system of any write that has ever failed on it. This one
// takes such old news, which would otherwise hold the move up for good.
Result<> ArrivalFlush::expect(const std::string& domain_xml) {
  const pugi::xml_document domain = parse_xml(domain_xml);
  std::vector<fs::path> paths;
  for (const char* place : {"domain/os/nvram", "domain/os/nvram/source/@file"}) {
    if (fs::path file = select_one(domain, place); file.is_absolute()) paths.push_back(file);
  }
  if (fs::path folder = tpm_folder_of(domain_xml); !folder.empty()) paths.push_back(folder);
  if (Result<> flushed = flush_all(paths); !flushed) return flushed;
  const MutexLock lock(mutex_);
  paths_ = std::move(paths);
  return {};
}

void ArrivalFlush::begin() {
  const MutexLock lock(mutex_);
  if (paths_.empty() || flushed_.valid()) return;
  flushed_ = std::async(std::launch::async, flush_all, paths_);
  overdue_at_ = now() + kLongestUsualFlush;
}

void ArrivalFlush::await(Duration patience) const {
  MutexLock lock(mutex_);
  const std::shared_future<Result<>> flushed = flushed_;
  lock.unlock();
  if (flushed.valid()) flushed.wait_for(patience);
}

// A failure is final. Linux drops what it could not write, so a second flush would only seem to
// work.
void ArrivalFlush::tell(wire::GuestStatus& status) const {
  const MutexLock lock(mutex_);
  if (paths_.empty()) return;
  const bool has_ended = flushed_.valid() && flushed_.wait_for(0s) == std::future_status::ready;
  status.set_owes_flush(!has_ended || !flushed_.get());
  if (has_ended && !flushed_.get()) status.set_unmovable(flushed_.get().error());
  if (!has_ended && now() > overdue_at_) {
    status.set_unmovable("this host's disk has yet to take its TPM's state or UEFI variables");
  }
}

}  // namespace ferry::qemu
