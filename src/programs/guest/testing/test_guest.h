#pragma once

// For tests: a real ferry-guest process, with the test in the agent's place.

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/fd.h"
#include "programs/guest/page.h"
#include "programs/guest/record.h"
#include "wire/guest.pb.h"

namespace ferry::guest {

// Polls until the condition holds, and says whether it did within 20 s.
bool eventually(const std::function<bool()>& condition);

// Mounts a huge=always tmpfs that only this process sees. Nothing if the kernel does not allow it.
std::optional<std::filesystem::path> mount_huge_tmpfs();

class TestGuest {
 public:
  using Command = wire::GuestCommand::CommandCase;

  struct Verification {
    int exit_code;
    std::string output;
  };

  // With no workload it is incoming. With no folder for the image, that is a memfd.
  explicit TestGuest(Shape shape, const std::string& workload = "",
                     const std::filesystem::path& image_folder = {});
  ~TestGuest();

  Fd connect() const;
  static void send(const Fd& connection, Command command, const std::string& state = "");
  static wire::GuestStatus receive(const Fd& connection, std::vector<Fd>* fds = nullptr);
  wire::GuestStatus ask(Command command, const std::string& state = "") const;
  void kill();

  Page read_page(uint64_t page) const;
  void write_page(uint64_t page, const Page& bytes) const;
  uint64_t allocated_bytes() const;
  uint64_t page_log_word(uint64_t index) const;

  // For an incoming guest.
  std::optional<uint64_t> next_fault(Duration limit) const;
  void map_page(uint64_t page) const;
  void unregister() const;

  const VcpuSlot& slot(uint32_t vcpu) const;
  std::vector<Event> events(Event::Kind kind) const;
  void await_steps(uint64_t more) const;  // of every vCPU
  Verification verify(const std::string& more_arguments = "") const;

 private:
  void spawn(const std::string& workload);
  size_t slots_end() const;

  Shape shape_;
  std::filesystem::path folder_;
  Fd image_;
  Fd page_log_;
  pid_t pid_ = 0;
  Fd connection_;
  uint64_t address_ = 0;
  Fd userfaultfd_;
  Fd record_file_;
  void* record_;  // its header and slots
};

}  // namespace ferry::guest
