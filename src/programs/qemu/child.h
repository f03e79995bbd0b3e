#pragma once

#include <initializer_list>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/result.h"
#include "programs/qemu/host_settings.h"

namespace ferry::qemu {

// A QEMU process with our library in it. It has no capabilities, and gets every file, tap device
// and socket as a descriptor. It dies with this object, and with the thread that spawned it.
class Child {
 public:
  // A command line, and the descriptors that it names.
  class Plan {
   public:
    explicit Plan(const HostSettings& settings);

    void add(std::initializer_list<std::string> arguments);
    // Returns the number that the descriptor will have in QEMU.
    int pass(Fd fd);
    // The same for a file that QEMU insists on opening by name. Returns that name.
    std::string pass_by_name(Fd fd);
    // Each adds a character device, and returns our end of it.
    Result<Fd> add_channel(const std::string& id);
    Result<Fd> add_monitor();

   private:
    friend class Child;

    const HostSettings& settings_;
    std::vector<std::string> arguments_;
    std::vector<Fd> fds_;
    std::vector<int> named_fds_;
  };

  // The descriptors that the library hands over (preload.h). Only an incoming VM has the last one.
  struct Handles {
    Fd maps;
    Fd pagemap;
    Fd tracking_userfault;
    Fd sampling_userfault;
    Fd page_userfault;
  };

  // It forks, so it may be called only while this process has one thread.
  static Result<Child> spawn(Plan plan, bool incoming);

  Child(Child&&) = default;
  ~Child() {
    if (pidfd_) end();
  }

  pid_t pid() const { return pid_; }
  // Readable once it has ended.
  int exit_fd() const { return pidfd_.get(); }
  Handles& handles() { return handles_; }

  Result<> advise(uint64_t address, uint64_t bytes, int advice) const;
  // Has the kernel stop the process. Once this has succeeded, no thread executes until thaw().
  Result<> freeze() const;
  void thaw() const;
  // Kills it if it still runs, and returns the errors that it has printed, as one line.
  std::string end() const;
  // For a QEMU that has failed: lets it finish exiting, and says how it ended too.
  std::string end_and_explain() const;

 private:
  Child() = default;
  Result<> take_handles(bool incoming);

  pid_t pid_ = 0;
  Fd pidfd_;
  Fd library_;  // our end of its socket
  Fd output_;
  Handles handles_;
};

}  // namespace ferry::qemu
