#include "programs/guest/testing/test_guest.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "programs/guest/server.h"
#include "wire/packet.h"

namespace ferry::guest {
namespace {

Fd sized(int fd, uint64_t bytes) {
  FERRY_CHECK(::ftruncate(fd, static_cast<off_t>(bytes)) == 0);
  return Fd(fd);
}

template <typename Value>
std::optional<Value> read_at(const Fd& file, uint64_t offset) {
  Value value;
  const ssize_t bytes = ::pread(file.get(), &value, sizeof value, static_cast<off_t>(offset));
  return bytes == sizeof value ? std::optional(value) : std::nullopt;
}

}  // namespace

bool eventually(const std::function<bool()>& condition) {
  const Time give_up = now() + 20s;
  while (!condition()) {
    if (now() > give_up) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

std::optional<std::filesystem::path> mount_huge_tmpfs() {
  if (::unshare(CLONE_NEWNS) != 0) {
    const std::string user = fmt::format("0 {} 1", ::getuid());
    const std::string group = fmt::format("0 {} 1", ::getgid());
    if (::unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return std::nullopt;
    std::ofstream("/proc/self/uid_map") << user;
    std::ofstream("/proc/self/setgroups") << "deny";
    std::ofstream("/proc/self/gid_map") << group;
  }
  if (::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
      ::mount("tmpfs", "/dev/shm", "tmpfs", 0, "huge=always") != 0) {
    return std::nullopt;
  }
  return "/dev/shm";
}

TestGuest::TestGuest(Shape shape, const std::string& workload,
                     const std::filesystem::path& image_folder)
    : shape_(shape),
      image_(sized(image_folder.empty()
                       ? ::memfd_create("image", MFD_CLOEXEC)
                       : ::open(image_folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600),
                   shape.pages * kPageBytes)),
      page_log_(sized(::memfd_create("page-log", MFD_CLOEXEC),
                      memory::PageLog::size_bytes(shape.pages))) {
  // On a disk, each writeback of the record would make the vCPUs wait for its page.
  std::string folder = "/dev/shm/ferry-guest-XXXXXX";
  FERRY_CHECK(::mkdtemp(folder.data()) != nullptr);
  folder_ = folder;
  spawn(workload);

  connection_ = connect();
  send(connection_, Command::kAttach);
  std::vector<Fd> fds;
  address_ = receive(connection_, &fds).image_address();
  FERRY_CHECK(fds.size() == (workload.empty() ? 4 : 3));
  if (workload.empty()) userfaultfd_ = std::move(fds.back());

  for (const auto& entry : std::filesystem::directory_iterator(folder_)) {
    if (entry.path().extension() != ".record") continue;
    record_file_ = Fd(::open(entry.path().c_str(), O_RDWR | O_CLOEXEC));
  }
  record_ = ::mmap(nullptr, slots_end(), PROT_READ, MAP_SHARED, record_file_.get(), 0);
  FERRY_CHECK(record_ != MAP_FAILED);
}

TestGuest::~TestGuest() {
  kill();
  ::munmap(record_, slots_end());
  std::filesystem::remove_all(folder_);
}

void TestGuest::spawn(const std::string& workload) {
  const Fd listener = wire::listen_on_path(folder_ / "socket").value();
  const Fd control_block(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const std::string pages = fmt::format("--pages={}", shape_.pages);
  const std::string vcpus = fmt::format("--vcpus={}", shape_.vcpus);
  const std::string origin = workload.empty() ? "--incoming" : "--workload=" + workload;
  pid_ = ::fork();
  if (pid_ != 0) return;

  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::array fds = {listener.get(), image_.get(), page_log_.get(), control_block.get()};
  for (int& fd : fds) fd = ::fcntl(fd, F_DUPFD_CLOEXEC, kControlBlockFd + 1);
  for (int place = kListenerFd; const int fd : fds) ::dup2(fd, place++);
  ::execl(FERRY_PROGRAMS "/ferry-guest", "ferry-guest", "--vm=vm", "--generation=1", "--host=host",
          pages.c_str(), vcpus.c_str(), origin.c_str(), "--record-dir", folder_.c_str(), nullptr);
  ::_exit(127);
}

Fd TestGuest::connect() const { return wire::connect_to_path(folder_ / "socket").value(); }

void TestGuest::send(const Fd& connection, Command command, const std::string& state) {
  wire::GuestCommand message;
  message.GetReflection()->MutableMessage(&message,
                                          message.GetDescriptor()->FindFieldByNumber(command));
  if (command == Command::kLoad) message.mutable_load()->set_state(state);
  FERRY_CHECK(wire::send_packet(connection.get(), message).value() == wire::Transfer::kDone);
}

wire::GuestStatus TestGuest::receive(const Fd& connection, std::vector<Fd>* fds) {
  wire::GuestStatus status;
  FERRY_CHECK(wire::receive_packet(connection.get(), status, fds).value() == wire::Transfer::kDone);
  return status;
}

wire::GuestStatus TestGuest::ask(Command command, const std::string& state) const {
  send(connection_, command, state);
  return receive(connection_);
}

void TestGuest::kill() {
  if (pid_ <= 0) return;
  ::kill(pid_, SIGKILL);
  ::waitpid(std::exchange(pid_, 0), nullptr, 0);
}

Page TestGuest::read_page(uint64_t page) const {
  return read_at<Page>(image_, page * kPageBytes).value();
}

void TestGuest::write_page(uint64_t page, const Page& bytes) const {
  FERRY_CHECK(::pwrite(image_.get(), &bytes, kPageBytes, page * kPageBytes) == kPageBytes);
}

uint64_t TestGuest::allocated_bytes() const {
  struct stat file{};
  FERRY_CHECK(::fstat(image_.get(), &file) == 0);
  return file.st_blocks * S_BLKSIZE;
}

uint64_t TestGuest::page_log_word(uint64_t index) const {
  return read_at<uint64_t>(page_log_, index * sizeof(uint64_t)).value();
}

std::optional<uint64_t> TestGuest::next_fault(Duration limit) const {
  pollfd watched{userfaultfd_.get(), POLLIN};
  ::poll(&watched, 1, static_cast<int>(limit / 1ms));
  uffd_msg message{};
  if (::read(userfaultfd_.get(), &message, sizeof message) < 0) return std::nullopt;
  return (message.arg.pagefault.address - address_) / kPageBytes;
}

void TestGuest::map_page(uint64_t page) const {
  uffdio_continue request{.range = {.start = address_ + page * kPageBytes, .len = kPageBytes}};
  FERRY_CHECK(::ioctl(userfaultfd_.get(), UFFDIO_CONTINUE, &request) == 0 || errno == EEXIST);
}

void TestGuest::unregister() const {
  uffdio_range image{.start = address_, .len = shape_.pages * kPageBytes};
  FERRY_CHECK(::ioctl(userfaultfd_.get(), UFFDIO_UNREGISTER, &image) == 0);
  FERRY_CHECK(::ioctl(userfaultfd_.get(), UFFDIO_WAKE, &image) == 0);
}

size_t TestGuest::slots_end() const {
  return sizeof(RecordHeader) + shape_.vcpus * sizeof(VcpuSlot);
}

const VcpuSlot& TestGuest::slot(uint32_t vcpu) const {
  return reinterpret_cast<const VcpuSlot*>(static_cast<RecordHeader*>(record_) + 1)[vcpu];
}

std::vector<Event> TestGuest::events(Event::Kind kind) const {
  std::vector<Event> events;
  for (size_t at = slots_end(); auto event = read_at<Event>(record_file_, at);
       at += sizeof(Event)) {
    if (event->kind == kind) events.push_back(*event);
  }
  return events;
}

void TestGuest::await_steps(uint64_t more) const {
  for (uint32_t vcpu = 0; vcpu < shape_.vcpus; ++vcpu) {
    const uint64_t goal = slot(vcpu).steps + more;
    FERRY_CHECK(eventually([&] { return slot(vcpu).steps >= goal; }));
  }
}

TestGuest::Verification TestGuest::verify(const std::string& more_arguments) const {
  const std::string command = fmt::format("'{}/ferry-verify' --socket '{}/socket' {}",
                                          FERRY_PROGRAMS, folder_.string(), more_arguments);
  FILE* pipe = ::popen(command.c_str(), "r");
  std::string output(kKiB, '\0');
  output.resize(std::fread(output.data(), 1, output.size(), pipe));
  return {WEXITSTATUS(::pclose(pipe)), output};
}

}  // namespace ferry::guest
