#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/result.h"
#include "base/units.h"
#include "wire/guest.pb.h"

namespace ferry::qemu {

// Puts on disk what an arriving VM's state has left in this host's files: its TPM's state and its
// UEFI variables. Neither swtpm nor QEMU does so, and the source erases its TPM's once the move has
// completed. So the move waits for this, though the VM does not. Thread-safe.
class ArrivalFlush {
 public:
  // Before the stop. It fails if their disks do.
  Result<> expect(const std::string& domain_xml);
  // Before the Load, and after it. swtpm tells nobody if it fails to write the state that arrives,
  // and nor does a flush. So the Load fails unless the state's file has been replaced.
  Result<> note_tpm_file(pid_t qemu);
  Result<> check_tpm_file() const;
  // Once QEMU has written the variables, which it does as the VM first runs. It may be repeated.
  void begin(const std::function<Result<>()>& check_written);
  void await(Duration patience) const;
  void tell(wire::GuestStatus& status) const;

 private:
  using Version = std::tuple<ino_t, time_t, int64_t>;
  static Result<Version> version_of(const std::filesystem::path& file);

  std::filesystem::path tpm_file_;  // these two are for the thread that loads
  Version tpm_before_load_;
  mutable Mutex mutex_;
  std::vector<std::filesystem::path> paths_ FERRY_GUARDED_BY(mutex_);
  std::shared_future<Result<>> flushed_ FERRY_GUARDED_BY(mutex_);
  Time overdue_at_ FERRY_GUARDED_BY(mutex_) = Time::max();
};

}  // namespace ferry::qemu
