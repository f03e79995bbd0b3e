// libvirt_view.h says why libvirt is told what it is told here.
#include "programs/qemu/preload/preload_monitor.h"

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>

namespace ferry::qemu::preload {
namespace {

constexpr std::string_view kStop = "{\"event\": \"STOP\"}\r\n";
constexpr std::string_view kResume = "{\"event\": \"RESUME\"}\r\n";
constexpr std::string_view kSuspend = "{\"event\": \"SUSPEND\"}\r\n";
constexpr std::string_view kGreeting = "{\"QMP\": {}}\r\n";
constexpr std::string_view kSuccess = "{\"return\": {}}\r\n";
constexpr std::string_view kMigrated = R"({"event": "MIGRATION", "data": {"status": "completed"}})"
                                       "\r\n";
constexpr std::string_view kMigrating = R"({"event": "MIGRATION", "data": {"status": "active"}})"
                                        "\r\n";
constexpr std::string_view kPostcopyBegins =
    R"({"event": "MIGRATION", "data": {"status": "postcopy-active"}})"
    "\r\n";
constexpr std::string_view kPostcopyBreaks =
    R"({"event": "MIGRATION", "data": {"status": "postcopy-paused"}})"
    "\r\n";
constexpr std::string_view kPostcopyIsBroken = R"({"return": {"status": "postcopy-paused"}})"
                                               "\r\n";
constexpr std::string_view kPostcopyIsOver = R"({"return": {"status": "completed"}})"
                                             "\r\n";
constexpr std::string_view kNoJobs = "{\"return\": []}\r\n";
constexpr std::string_view kRefusal =
    R"({"error": {"class": "GenericError", "desc": "Ferry is about to run the VM: try again"}})"
    "\r\n";

enum class State { kRunning, kPaused, kAsleep };

std::atomic<State> believed = State::kRunning;  // by libvirt, from what it has been sent
std::atomic<Request::Kind> hearing = Request::kListen;
std::atomic<bool> holds_libvirt = false;
std::atomic<bool> awaits_load = false;
std::atomic<bool> fakes_cont = false;
std::atomic<bool> claims = false;          // from kFakeCont until that `cont`, or kEndFakeCont
std::atomic<bool> fakes_postcopy = false;  // for ArrivalJob
std::atomic<bool> owes_break = false;      // of that post-copy
std::atomic<bool> is_attended = false;
std::atomic<bool> owes_postcopy_status = false;
std::atomic<bool> doubts = false;
std::atomic<bool> owes_answer_to_stop = false;
std::atomic<bool> may_have_changed_a_device = false;

// A libvirtd that restarts holds a job of its own until QEMU has greeted it and answered it. So
// only the one that started a waiting copy gets all its answers before the Run.
enum class Greeting {
  kFirst,
  kToWithhold,
  kWithheld,
  kGiven,   // by kBeSpared
  kJudged,  // libvirtd has asked about the migration, and now ends the copy or spares it
  kSpared,  // it has asked its next question, and waits for the answer
  kFree
};
std::atomic<Greeting> greeting = Greeting::kFree;
std::atomic<uint64_t> spared_by = 0;  // the connection that waits for that answer

// What this libvirtd has heard of ArrivalJob's post-copy.
enum class Heard { kNothing, kOfIt, kOfItsEnd };
std::atomic<Heard> heard = Heard::kNothing;

// Finds a text in a stream, in however many pieces that is read.
class Finder {
 public:
  constexpr explicit Finder(std::string_view text) : text_(text) {}

  // True if this byte completes the text.
  bool read(char byte) {
    if (matched_ == text_.size() || byte != text_[matched_]) matched_ = 0;
    if (byte == text_[matched_]) ++matched_;
    return matched_ == text_.size();
  }
  size_t matched() const { return matched_; }

 private:
  std::string_view text_;
  size_t matched_ = 0;
};

bool has_name(int fd, decltype(&::getsockname) get_name, std::string_view ending) {
  sockaddr_un address{};
  socklen_t length = sizeof address - 1;
  return get_name(fd, reinterpret_cast<sockaddr*>(&address), &length) == 0 &&
         std::string_view(address.sun_path).ends_with(ending);
}

bool is_libvirts_monitor(int fd) { return has_name(fd, ::getsockname, "/monitor.sock"); }

// It is QEMU's only socket for JSON that has no name at either end.
bool is_ferrys_monitor(int fd) {
  return std::ranges::all_of(std::array{::getsockname, ::getpeername}, [fd](auto get_name) {
    sockaddr_un address{};
    socklen_t length = sizeof address;
    return get_name(fd, reinterpret_cast<sockaddr*>(&address), &length) == 0 &&
           length == sizeof address.sun_family;
  });
}

bool leads_to_sanlock(int fd) { return has_name(fd, ::getpeername, "/sanlock.sock"); }

// libvirt leaves this connection open in QEMU, so that the leases end when QEMU does.
bool leads_to_lock_manager(int fd) {
  return has_name(fd, ::getpeername, "/virtlockd-sock") || leads_to_sanlock(fd);
}

// Returns 0 at the first descriptor that is wanted, ENOENT if none is, or another errno.
int find_descriptor(const auto& is_wanted) {
  DIR* fds = ::opendir("/proc/self/fd");
  if (fds == nullptr) return errno;
  const dirent* entry = nullptr;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): our own stream
  while ((entry = ::readdir(fds)) != nullptr && !is_wanted(std::atoi(entry->d_name))) {
  }
  const int error = entry != nullptr ? 0 : ENOENT;
  ::closedir(fds);
  return error;
}

// In one write. QEMU sends every message in one write too, so the two don't mix.
void send_to(int fd, std::string_view first, std::string_view second = {},
             std::string_view third = {}) {
  const auto part = [](std::string_view text) {
    return iovec{const_cast<char*>(text.data()), text.size()};
  };
  std::array parts{part(first), part(second), part(third)};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  ::syscall(SYS_sendmsg, fd, &message, MSG_NOSIGNAL | MSG_DONTWAIT);
}

// Writes to each socket that libvirt has open to QEMU's monitor.
int tell_libvirt(std::string_view first, std::string_view second = {}) {
  const int error = find_descriptor([&](int fd) {
    if (is_libvirts_monitor(fd)) send_to(fd, first, second);
    return false;
  });
  return error == ENOENT ? 0 : error;
}

// libvirt holds a job from a command until its answer, and hears these events before that answer.
// The query that ferry-qemu has caused for this purpose is refused, so that its job ends.
int tell_libvirt_in_job(std::string_view events, bool ends_query) {
  return find_descriptor([&](int fd) {
    if (!is_libvirts_monitor(fd)) return false;
    std::array<char, 128> bytes{};
    const ssize_t size = ::recv(fd, bytes.data(), bytes.size(), MSG_PEEK | MSG_DONTWAIT);
    std::string_view unread(bytes.data(), std::max<ssize_t>(size, 0));
    // QEMU answers a command before it has read the end of that line.
    unread.remove_prefix(std::min(unread.find_first_not_of("\r\n"), unread.size()));
    if (unread.empty()) return false;
    const bool is_query = ends_query && unread.starts_with(R"({"execute":"query-block",)") &&
                          unread.ends_with("}\r\n");
    if (is_query) ::recv(fd, bytes.data(), size, MSG_DONTWAIT);
    send_to(fd, events, is_query ? kRefusal : "");
    return true;
  });
}

// Unlike a descriptor's number, this is never used again. It is 0 for anything but a socket.
uint64_t identify(int fd) {
  uint64_t cookie = 0;
  socklen_t length = sizeof cookie;
  ::getsockopt(fd, SOL_SOCKET, SO_COOKIE, &cookie, &length);
  return cookie;
}

// QEMU may be accepting another libvirtd just now, which would kill it for a stray answer.
int answer_sparing_libvirtd() {
  const int error = find_descriptor([](int fd) {
    if (!is_libvirts_monitor(fd)) return false;
    const int held = ::fcntl(fd, F_DUPFD_CLOEXEC, 0);
    const bool has_asked = held >= 0 && identify(held) == spared_by;
    if (has_asked) send_to(held, kNoJobs);
    if (held >= 0) ::close(held);
    return has_asked;
  });
  return error == ENOENT ? 0 : error;
}

int greet() {
  const Greeting was = greeting.exchange(Greeting::kFree);
  if (was == Greeting::kSpared) return answer_sparing_libvirtd();
  return was == Greeting::kWithheld ? tell_libvirt(kGreeting) : 0;
}

bool advance(Greeting from, Greeting to) { return greeting.compare_exchange_strong(from, to); }

bool withholds_greeting() {
  Greeting was = greeting;
  const auto next = [&] {
    return was == Greeting::kFirst ? Greeting::kToWithhold : Greeting::kWithheld;
  };
  while (was != Greeting::kFree && !greeting.compare_exchange_weak(was, next())) {
  }
  return was != Greeting::kFree && was != Greeting::kFirst;
}

// Besides queries, these are what libvirt sends as it connects, and as it ends a migration's job.
bool leaves_devices_alone(std::string_view command) {
  constexpr std::array<std::string_view, 7> kStarts{"query-",  "qom-get",    "qom-list",  "qmp_",
                                                    "migrate", "object-del", "screendump"};
  return std::ranges::any_of(kStarts, [&](auto start) { return command.starts_with(start); });
}

void note_command(char byte) {
  static constinit Finder execute(R"("execute":")");
  static constinit std::array<char, 16> name{};
  static constinit size_t size = 0;
  static constinit bool is_in_name = false;
  if (!is_in_name) {
    is_in_name = execute.read(byte);
    size = 0;
  } else if (byte != '"' && size < name.size()) {
    name[size++] = byte;
  } else {
    is_in_name = false;
    if (!leaves_devices_alone({name.data(), size})) may_have_changed_a_device = true;
  }
}

// Spoils the commands that QEMU must refuse, as it reads them. One thread reads the monitors.
void read_from_libvirt(char& byte) {
  // Even before its Load, `cont` has QEMU take the disks over and read qcow2's tables, which the
  // source still changes. The human monitor has a `cont` of its own.
  static constinit Finder cont(R"("execute":"cont)");
  static constinit Finder human(R"("execute":"human)");
  static constinit Finder stop(R"("execute":"stop)");
  // QEMU refuses this command for its unknown member, and virsh prints that member's name.
  static constinit Finder migrate(R"("execute":"migrate","arguments)");
  constexpr std::string_view kSpoiltMigrate(R"("execute":"migrate","try-again)");

  static constinit Finder incoming(R"("execute":"migrate-incoming)");
  // libvirt asks this just before it waits for a migration's stream.
  static constinit Finder channels(R"("execute":"query-chardev")");
  // It asks about the disks just before it resumes a domain whose post-copy has begun. After a
  // restart it asks these three in turn.
  static constinit Finder disks(R"("execute":"query-block")");
  static constinit Finder migration(R"("execute":"query-migrate")");
  static constinit Finder jobs(R"("execute":"query-jobs)");

  const char read = byte;
  note_command(read);
  if (incoming.read(read) && fakes_postcopy) byte = '-';
  if (channels.read(read)) is_attended = true;
  if (disks.read(read)) {
    if (owes_break.exchange(false)) tell_libvirt(kPostcopyBreaks);
    if (greeting == Greeting::kGiven) tell_libvirt(kResume);
  }
  if (migration.read(read) && fakes_postcopy) {
    owes_postcopy_status = true;
    advance(Greeting::kGiven, Greeting::kJudged);
  }
  if (jobs.read(read) && greeting == Greeting::kJudged) byte = '-';
  if (cont.read(read) && (awaits_load || fakes_cont)) byte = '-';
  if (human.read(read) && awaits_load) byte = '-';
  if (const bool is_stop = stop.read(read); is_stop && believed == State::kAsleep) {
    byte = '-';  // libvirt sent it before it had heard of the sleep
  } else if (is_stop) {
    owes_answer_to_stop = true;
    doubts = false;  // libvirt sends `stop` only to a VM that it knows to run
  }
  if (migrate.read(read)) fakes_postcopy = false;  // libvirt has begun another job
  if (doubts && migrate.matched() > 0) byte = kSpoiltMigrate[migrate.matched() - 1];
}

// The last few processes that have connected to libvirt's monitor, newest first.
std::array<pid_t, 4> callers{};
pthread_mutex_t callers_mutex = PTHREAD_MUTEX_INITIALIZER;  // std::mutex would need libstdc++

// For a caller that holds that mutex.
int accept_libvirt(int listener, sockaddr* address, socklen_t* address_length, int flags) {
  const int fd = static_cast<int>(::syscall(SYS_accept4, listener, address, address_length, flags));
  ucred peer{};
  socklen_t length = sizeof peer;
  if (fd < 0 || ::getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &peer, &length) != 0) return fd;
  std::shift_right(callers.begin(), callers.end(), 1);
  callers.front() = peer.pid;
  return fd;
}

bool has_caller(int listener) {
  int listens = 0;
  socklen_t length = sizeof listens;
  pollfd called{listener, POLLIN};
  return ::getsockopt(listener, SOL_SOCKET, SO_ACCEPTCONN, &listens, &length) == 0 &&
         listens != 0 && ::poll(&called, 1, 0) == 1 && called.revents == POLLIN;
}

// QEMU names the process whose signal ends it only by its id, and that may have ended too by the
// time that ferry-qemu looks. So we say which processes were libvirt, just before QEMU's SHUTDOWN.
// After a signal QEMU exits, so it has no use for the connections that it has yet to accept.
void name_libvirt(int fd, std::string_view message) {
  const auto has = [&](std::string_view text) {
    return message.find(text) != std::string_view::npos;
  };
  if (!has(R"("event": "SHUTDOWN")") || !has(R"("host-signal")") || !is_ferrys_monitor(fd)) return;
  ::pthread_mutex_lock(&callers_mutex);
  find_descriptor([](int each) {
    while (is_libvirts_monitor(each) && has_caller(each)) {
      if (accept_libvirt(each, nullptr, nullptr, SOCK_CLOEXEC) < 0) break;
    }
    return false;
  });
  for (const pid_t pid : callers) {
    std::array<char, 128> event{};
    std::snprintf(event.data(), event.size(), "{\"event\": \"%s\", \"data\": {\"pid\": %d}}\r\n",
                  kLibvirtEvent, pid);
    if (pid != 0) send_to(fd, event.data());
  }
  ::pthread_mutex_unlock(&callers_mutex);
}

// A libvirtd that has restarted asks once by itself. Any other question is ArrivalJob::end()'s.
void tell_postcopy_status(int fd) {
  if (heard == Heard::kNothing || greeting != Greeting::kFree) {
    heard = Heard::kOfIt;
    return send_to(fd, kPostcopyIsBroken);
  }
  // A second event could reach a later job.
  send_to(fd, heard.exchange(Heard::kOfItsEnd) == Heard::kOfIt ? kMigrated : "", kPostcopyIsOver);
}

// The part of replace_message() that keeps up the post-copy of ArrivalJob.
bool replace_for_postcopy(int fd, std::string_view message) {
  const auto has = [&](std::string_view text) {
    return message.find(text) != std::string_view::npos;
  };
  const auto refuses = [&](std::string_view spoilt) {
    return has(R"("CommandNotFound")") && has(spoilt);
  };
  if (refuses(" migrate-incomin- ")) {
    is_attended = false;
    heard = Heard::kOfIt;
    send_to(fd, kMigrating, kSuccess);
  } else if (refuses(" con- ") && awaits_load && fakes_cont.exchange(false)) {
    claims = false;
    send_to(fd, kResume, kSuccess);
  } else if (refuses(" query-job- ")) {
    spared_by = identify(fd);
    if (!advance(Greeting::kJudged, Greeting::kSpared)) send_to(fd, kNoJobs);
  } else if (message.starts_with(R"({"return")") && owes_postcopy_status.exchange(false)) {
    tell_postcopy_status(fd);
  } else {
    // libvirt would take the end of the Load for that of its own migration.
    return greeting != Greeting::kFree && has(R"("event": "MIGRATION")");
  }
  return true;
}

// Sees each of QEMU's messages before libvirt does. True if another has been sent in its place.
bool replace_message(int fd, std::string_view message) {
  const auto has = [&](std::string_view text) {
    return message.find(text) != std::string_view::npos;
  };
  if (message.starts_with(R"({"QMP")")) {  // to a new libvirtd, which may have missed anything
    believed = State::kRunning;
    owes_answer_to_stop = owes_postcopy_status = false;
    heard = Heard::kNothing;
    if (withholds_greeting()) return true;
  }
  if (fakes_postcopy && replace_for_postcopy(fd, message)) return true;
  if (has(R"("event": "RESUME")") || has(R"("event": "WAKEUP")")) {
    believed = State::kRunning;
    fakes_cont = false;
    greet();
  }
  // The agent undoes a stop for a disk error, so libvirt must hear of a sleep before it hears that.
  const bool disk_fails = (has(R"("event": "BLOCK_IO_ERROR")") && has(R"("action": "stop")")) ||
                          has(R"("status": "io-error")");
  State running = State::kRunning;
  if (disk_fails && believed.compare_exchange_strong(running, State::kAsleep)) {
    send_to(fd, kSuspend);
  } else if (!disk_fails && has(R"("event": "STOP")")) {
    believed.compare_exchange_strong(running, State::kPaused);
  }

  if (has(R"("CommandNotFound")") && has(" con- ") && fakes_cont.exchange(false)) {
    believed = State::kAsleep;
    claims = false;
    send_to(fd, kResume, kSuspend, kSuccess);
    return true;
  }
  // libvirt can't take a lease that an earlier attempt has left it, so a pause releases those.
  if (has(R"("CommandNotFound")") && has(" sto- ") && claims) {
    send_to(fd, kStop, kResume, kRefusal);
    return true;
  }
  // A disk error has overtaken this `stop`, which therefore stopped nothing.
  if (message.starts_with(R"({"return")") && owes_answer_to_stop.exchange(false) &&
      believed == State::kAsleep) {
    send_to(fd, kRefusal);
    return true;
  }
  return false;
}

}  // namespace

void watch_monitor(bool is_incoming, bool fakes_first_cont) {
  fakes_postcopy = awaits_load = is_incoming;
  if (is_incoming) greeting = Greeting::kFirst;
  fakes_cont = fakes_first_cont;
}

int obey_about_libvirt(Request::Kind kind, std::string_view events) {
  switch (kind) {
    case Request::kDeafen:
    case Request::kListenToUs:
    case Request::kListen:
      hearing = kind;
      awaits_load = false;
      return 0;
    case Request::kHoldLibvirt:
    case Request::kReleaseLibvirt:
      holds_libvirt = kind == Request::kHoldLibvirt;
      return 0;
    case Request::kGreet:
      return greet();
    case Request::kBeSpared:
      if (advance(Greeting::kWithheld, Greeting::kGiven)) tell_libvirt(kGreeting);
      return greeting == Greeting::kSpared ? 0 : EAGAIN;
    case Request::kForgetCommands:
      may_have_changed_a_device = false;
      return 0;
    case Request::kFindOnlyQueries:
      return may_have_changed_a_device ? EBUSY : 0;
    case Request::kFindAttention:
      return is_attended ? 0 : EAGAIN;
    case Request::kFakePostcopy:
      owes_break = claims = fakes_cont = true;
      return tell_libvirt(kResume, kPostcopyBegins);
    case Request::kEndFakePostcopy:
      fakes_postcopy = false;
      return 0;
    case Request::kDoubt:
    case Request::kTrust:
      doubts = kind == Request::kDoubt;
      return 0;
    case Request::kSayStopped:
      believed = State::kPaused;
      return tell_libvirt(events, kStop);
    case Request::kSayResumed:
      believed = State::kRunning;
      fakes_cont = false;
      return tell_libvirt(events, kResume);
    case Request::kSayAsleep:
      believed = State::kAsleep;
      return tell_libvirt(events, kSuspend);
    case Request::kFakeCont:
      believed = State::kAsleep;
      claims = fakes_cont = true;
      return tell_libvirt(events);
    case Request::kEndFakeCont:
      return claims.exchange(false) ? EAGAIN : 0;
    case Request::kSayInJob:
    case Request::kFindJob:
      return tell_libvirt_in_job(events, /*ends_query=*/kind == Request::kSayInJob);
    case Request::kSay:
      return tell_libvirt(events);
    case Request::kFindSanlock:
      return find_descriptor(leads_to_sanlock);
    case Request::kFindLockManager:
      return find_descriptor(leads_to_lock_manager);
    default:
      return EINVAL;
  }
}

// QEMU calls this only once a caller waits. If name_libvirt() has taken that one, QEMU must still
// be able to exit.
extern "C" int accept4(int fd, sockaddr* address, socklen_t* length, int flags) {
  if (!is_libvirts_monitor(fd))
    return static_cast<int>(::syscall(SYS_accept4, fd, address, length, flags));
  ::pthread_mutex_lock(&callers_mutex);
  errno = EAGAIN;
  const int accepted = has_caller(fd) ? accept_libvirt(fd, address, length, flags) : -1;
  ::pthread_mutex_unlock(&callers_mutex);
  return accepted;
}

// QEMU writes to its monitors with this call.
extern "C" ssize_t sendmsg(int fd, const msghdr* message, int flags) {
  if (message->msg_iovlen == 1) {
    const iovec& part = message->msg_iov[0];
    const std::string_view text(static_cast<const char*>(part.iov_base), part.iov_len);
    if (text.starts_with('{')) name_libvirt(fd, text);
    if (text.starts_with('{') && is_libvirts_monitor(fd) && replace_message(fd, text)) {
      return std::ssize(text);
    }
  }
  return ::syscall(SYS_sendmsg, fd, message, flags);
}

// And it reads them with this one. A VM that has been handed over is frozen, but anybody's SIGCONT
// would thaw it, and it would then obey a `virsh resume` or `virsh reset` that had waited.
extern "C" ssize_t recvmsg(int fd, msghdr* message, int flags) {
  while (hearing == Request::kDeafen) ::usleep(1000);
  const bool is_from_libvirt = is_libvirts_monitor(fd);
  // One thread reads both monitors, so this must not wait.
  if (is_from_libvirt && (hearing != Request::kListen || holds_libvirt)) {
    errno = EAGAIN;
    return -1;
  }
  const ssize_t size = ::syscall(SYS_recvmsg, fd, message, flags);
  if (is_from_libvirt && size > 0) {
    const iovec& part = message->msg_iov[0];  // QEMU gives only one
    std::for_each_n(static_cast<char*>(part.iov_base), std::min<size_t>(size, part.iov_len),
                    read_from_libvirt);
  }
  return size;
}

}  // namespace ferry::qemu::preload
