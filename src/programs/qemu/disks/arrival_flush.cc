#include "programs/qemu/disks/arrival_flush.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>

#include <array>
#include <memory>

#include "base/fd.h"
#include "programs/qemu/links/domain_xml.h"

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
  tpm_file_ = tpm_file_of(domain_xml);
  if (Result<> flushed = flush_all(paths); !flushed) return flushed;
  const MutexLock lock(mutex_);
  paths_ = std::move(paths);
  return {};
}

Result<ArrivalFlush::Version> ArrivalFlush::version_of(const fs::path& file) {
  struct stat facts{};
  if (::stat(file.c_str(), &facts) != 0) {
    return fail_with_errno("can't look at its TPM's state in " + file.string());
  }
  return Version(facts.st_ino, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec);
}

// Ferry's hook for libvirt lets us into that folder. libvirt may have mounts of its own.
Result<> ArrivalFlush::note_tpm_file(pid_t qemu) {
  if (tpm_file_.empty()) return {};
  const fs::path as_for_qemu = "/proc/" + std::to_string(qemu) + "/root" + tpm_file_.string();
  if (!version_of(tpm_file_) && version_of(as_for_qemu)) tpm_file_ = as_for_qemu;
  const Result<Version> version = version_of(tpm_file_);
  if (!version) return fail(version.error());
  tpm_before_load_ = *version;
  return {};
}

Result<> ArrivalFlush::check_tpm_file() const {
  if (tpm_file_.empty()) return {};
  const Result<Version> version = version_of(tpm_file_);
  if (!version) return fail(version.error());
  if (*version != tpm_before_load_) return {};
  return fail("swtpm could not write its TPM's state here: is /var/lib/libvirt/swtpm full?");
}

void ArrivalFlush::begin(const std::function<Result<>()>& check_written) {
  const MutexLock lock(mutex_);
  if (paths_.empty() || flushed_.valid()) return;
  flushed_ = std::async(std::launch::async, [paths = paths_, check_written] {
    const Result<> flushed = flush_all(paths);
    return flushed ? check_written() : flushed;
  });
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
