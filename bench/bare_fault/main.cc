// The least that a remote page fault can cost: userfaultfd and one TCP exchange on an idle link,
// with no TLS and no bookkeeping. `touch` prints each fault's wait in microseconds.
//
//     ferry-bare-fault serve|touch SERVER_ADDRESS sleep|poll

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <thread>
#include <vector>

namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kFaults = 10'000;
constexpr uint16_t kPort = 7600;

template <typename Number>
Number must(Number result, const char* what) {
  if (result < 0) {
    std::perror(what);
    std::_Exit(1);
  }
  return result;
}

// Spins if the descriptor doesn't block.
void read_all(int fd, void* into, size_t size) {
  for (size_t done = 0; done < size;) {
    const ssize_t got = ::read(fd, static_cast<char*>(into) + done, size - done);
    if (got < 0 && errno == EAGAIN) continue;
    if (got == 0) errno = ECONNRESET;
    done += must(got == 0 ? -1 : got, "read");
  }
}

void tune(int socket, bool poll) {
  const int on = 1;
  must(::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "setsockopt");
  if (poll) must(::fcntl(socket, F_SETFL, O_NONBLOCK), "fcntl");
}

void serve(int listener, const sockaddr_in& address, bool poll) {
  must(::bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  must(::listen(listener, 1), "listen");
  const int socket = must(::accept(listener, nullptr, nullptr), "accept");
  tune(socket, poll);
  const std::array<char, kPageBytes> page{1};
  for (size_t i = 0; i < kFaults; ++i) {
    uint64_t wanted = 0;
    read_all(socket, &wanted, sizeof wanted);
    must(::write(socket, page.data(), page.size()), "write");
  }
}

int watch(void* memory, bool poll) {
  const int flags = UFFD_USER_MODE_ONLY | (poll ? O_NONBLOCK : 0);
  const int faults = must(static_cast<int>(::syscall(SYS_userfaultfd, flags)), "userfaultfd");
  uffdio_api api{.api = UFFD_API};
  must(::ioctl(faults, UFFDIO_API, &api), "UFFDIO_API");
  uffdio_register range{.range = {reinterpret_cast<uint64_t>(memory), kFaults * kPageBytes},
                        .mode = UFFDIO_REGISTER_MODE_MISSING};
  must(::ioctl(faults, UFFDIO_REGISTER, &range), "UFFDIO_REGISTER");
  return faults;
}

void fetch_pages(int faults, int socket) {
  std::array<char, kPageBytes> page{};
  for (size_t i = 0; i < kFaults; ++i) {
    uffd_msg fault{};
    read_all(faults, &fault, sizeof fault);
    const uint64_t wanted = fault.arg.pagefault.address;
    must(::write(socket, &wanted, sizeof wanted), "write");
    read_all(socket, page.data(), page.size());
    uffdio_copy copy{
        .dst = wanted, .src = reinterpret_cast<uint64_t>(page.data()), .len = kPageBytes};
    must(::ioctl(faults, UFFDIO_COPY, &copy), "UFFDIO_COPY");
  }
}

void touch(int socket, const sockaddr_in& address, bool poll) {
  must(::connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address), "connect");
  tune(socket, poll);
  void* memory = ::mmap(nullptr, kFaults * kPageBytes, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  must(memory == MAP_FAILED ? -1 : 0, "mmap");
  const std::jthread fetcher(fetch_pages, watch(memory, poll), socket);
  std::vector<std::chrono::duration<double, std::micro>> waits(kFaults);
  for (size_t i = 0; i < kFaults; ++i) {
    const auto began = std::chrono::steady_clock::now();
    static_cast<volatile char*>(memory)[i * kPageBytes] = 1;
    waits[i] = std::chrono::steady_clock::now() - began;
  }
  for (const auto wait : waits) std::printf("%.1f\n", wait.count());
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string_view> words(argv, argv + argc);
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kPort)};
  if (argc != 4 || ::inet_pton(AF_INET, argv[2], &address.sin_addr) != 1) {
    std::fputs("usage: ferry-bare-fault serve|touch SERVER_ADDRESS sleep|poll\n", stderr);
    return 2;
  }
  const int socket = must(::socket(AF_INET, SOCK_STREAM, 0), "socket");
  (words[1] == "serve" ? serve : touch)(socket, address, words[3] == "poll");
}
