// Copies a running VM's RAM by QEMU's dirty log alone, and compares that copy with all of the
// stopped VM's RAM. README.md says what that shows.
#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <random>
#include <thread>

#include "base/clock.h"
#include "core/migration/page_set.h"
#include "programs/qemu/state/blocks.h"
#include "programs/qemu/writes/write_log.h"

namespace ferry::qemu {
namespace {

constexpr int kPasses = 3;
constexpr Duration kPatience = 10min;  // an emulated host is slow

struct Options {
  std::string monitor;
  std::string address = "127.0.0.1";
  uint16_t port = 6379;
  int rounds = 10;
  int pass_ms = 150;
  std::string left_out = "nothing";
  bool forces_ballast = false;
};

[[noreturn]] void end_with(const std::string& reason) {
  fmt::print(stderr, "ferry-check-log: {}\n", reason);
  std::_Exit(2);
}

template <typename T>
T need(Result<T> result) {
  if (!result) end_with(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <typename Address>
Fd connect_to(int family, const Address& address) {
  Fd socket(::socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    end_with(fail_with_errno("can't connect").value());
  }
  return socket;
}

// Has the VM's network card write into its RAM for as long as this process lasts.
void store_in_redis(const Options& options, std::atomic<uint64_t>& requests) {
  const Fd socket = connect_to(
      AF_INET, sockaddr_in{AF_INET, htons(options.port), {::inet_addr(options.address.c_str())}});
  for (std::mt19937 random(std::random_device{}());; ++requests) {
    const std::string value(4000, static_cast<char>('a' + random() % 26));
    const std::string request = fmt::format("SET {} {}\r\n", random() % 8000, value);
    std::array<char, 5> answer{};
    if (::write(socket.get(), request.data(), request.size()) < 0 ||
        ::recv(socket.get(), answer.data(), answer.size(), MSG_WAITALL) <= 0 || answer[0] != '+') {
      end_with("the VM's Redis has failed");
    }
  }
}

class Checker {
 public:
  Checker(const Options& options, Qmp& monitor, pid_t qemu)
      : options_(options), monitor_(monitor), qemu_(qemu) {
    const Blocks blocks = need(Blocks::find(monitor, qemu, "<domain/>", Blocks::Check::kAll));
    if (blocks.places().size() != 1) end_with("the VM must have one block of RAM");
    places_ = blocks.places();
    all_ = places_.begin()->second;
    address_ = blocks.backends().front().address;
    kind_ = options.forces_ballast ? LogKind::kBallasted : need(find_log_kind(monitor, ""));
  }

  // Gives the number of pages that differ.
  uint64_t check_once() {
    copy_.assign(all_.size() * kPageBytes, std::byte{0xa5});
    const MigrationSettings own = need(MigrationSettings::read(monitor_));
    const std::unique_ptr<WriteLog> log = need(WriteLog::start(monitor_, kind_, places_));
    for (int pass = 0; pass < kPasses; ++pass) {
      if (!need(log->catch_up(kPatience))) end_with("the log does not catch up");
      need(log->rest());
      copy_listed(*log, /*is_left_out=*/pass == 1 && options_.left_out == "pass");
      std::this_thread::sleep_for(options_.pass_ms * 1ms * (50 + random_() % 100) / 100);
    }
    // Sometimes the stop finds all that was written while QEMU rested.
    std::ignore = need(log->catch_up(random_() % 2 == 0 ? kPatience : 0s));
    const Time stopped_at = need(log->finish(kPatience)).stopped_at;
    stops_.push_back(now() - stopped_at);
    copy_listed(*log, /*is_left_out=*/options_.left_out == "last");
    const uint64_t wrong = count_wrong_pages();
    need(monitor_.order("cont"));
    need(own.restore(monitor_));
    return wrong;
  }

  Duration median_stop() {
    std::ranges::sort(stops_);
    return stops_.at(stops_.size() / 2);
  }

 private:
  void read(migration::PageRange range, std::span<std::byte> into) const {
    if (!memory::read_memory_of(qemu_, address_ + range.begin * kPageBytes, into)) {
      end_with("can't read QEMU's memory");
    }
  }

  std::span<std::byte> copy_of(migration::PageRange range) {
    return std::span(copy_).subspan(range.begin * kPageBytes, range.size() * kPageBytes);
  }

  void copy_listed(WriteLog& log, bool is_left_out) {
    std::vector<uint64_t> dirty(migration::words_for(all_.end));
    log.take(all_, dirty);
    if (is_left_out) return;
    for (const auto& run : migration::find_runs(all_, [&](uint64_t i) { return dirty[i]; })) {
      read(run, copy_of(run));
    }
  }

  uint64_t count_wrong_pages() {
    uint64_t wrong = 0;
    std::array<std::byte, kPageBytes> real{};
    for (uint64_t page = 0; page < all_.end; ++page) {
      read({page, page + 1}, real);
      wrong += std::memcmp(real.data(), copy_of({page, page + 1}).data(), real.size()) != 0 ? 1 : 0;
    }
    return wrong;
  }

  const Options& options_;
  Qmp& monitor_;
  const pid_t qemu_;
  LogKind kind_;
  BlockPlaces places_;
  migration::PageRange all_;
  uint64_t address_;
  std::vector<std::byte> copy_;
  std::vector<Duration> stops_;
  std::mt19937 random_{std::random_device{}()};
};

[[noreturn]] void run(const Options& options) {
  sockaddr_un path{AF_UNIX};
  options.monitor.copy(path.sun_path, sizeof path.sun_path - 1);
  Qmp monitor(connect_to(AF_UNIX, path));
  need(monitor.order("qmp_capabilities"));
  ucred peer{};
  socklen_t bytes = sizeof peer;
  ::getsockopt(monitor.fd(), SOL_SOCKET, SO_PEERCRED, &peer, &bytes);
  std::atomic<uint64_t> requests = 0;
  std::thread([&] { store_in_redis(options, requests); }).detach();
  while (requests == 0) std::this_thread::sleep_for(10ms);

  Checker checker(options, monitor, peer.pid);
  const Time began = now();
  int wrong_copies = 0;
  uint64_t wrong_pages = 0;
  for (int round = 0; round < options.rounds; ++round) {
    const uint64_t wrong = checker.check_once();
    wrong_copies += wrong > 0 ? 1 : 0;
    wrong_pages += wrong;
    fmt::print(stderr, "round {}: {} wrong pages, at {} s\n", round + 1, wrong,
               (now() - began) / 1s);
  }
  fmt::print(
      "{} of {} copies differ, by {} pages; {} requests; {} ms from a stop to its last byte\n",
      wrong_copies, options.rounds, wrong_pages, requests.load(), checker.median_stop() / 1ms);
  std::ignore = std::fflush(stdout);
  std::_Exit(wrong_copies > 0 ? 1 : 0);
}

}  // namespace
}  // namespace ferry::qemu

int main(int argc, char** argv) {
  ferry::qemu::Options options;
  CLI::App app("Checks QEMU's dirty log against all of a VM's RAM.", "ferry-check-log");
  app.add_option("monitor", options.monitor, "The socket of QEMU's monitor")->required();
  app.add_option("--address", options.address, "Of the VM's Redis");
  app.add_option("--port", options.port, "Of the VM's Redis");
  app.add_option("--rounds", options.rounds, "How many copies")->check(CLI::PositiveNumber);
  app.add_option("--pass-ms", options.pass_ms, "About how long each pass takes");
  app.add_option("--leave-out", options.left_out, "A part of the list, so that the check must fail")
      ->check(CLI::IsMember({"nothing", "pass", "last"}));
  app.add_flag("--force-ballast", options.forces_ballast,
               "Use QEMU 7.2's log even under emulation");
  CLI11_PARSE(app, argc, argv);
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  ferry::qemu::run(options);
}
