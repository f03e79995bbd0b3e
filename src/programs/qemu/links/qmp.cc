#include "programs/qemu/links/qmp.h"

#include <sys/socket.h>

#include <array>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <cerrno>
#include <cstring>

#include "base/clock.h"
#include "base/units.h"

namespace ferry::qemu {
namespace {

constexpr size_t kLongestLine = 32 * kMiB;
// Each backing file is nested in its overlay, and libvirt allows 200. This is QEMU's own limit.
constexpr size_t kDeepestNesting = 1024;

// An answer that can't be read becomes an error, since its command must not wait for another.
Json read_message(std::string_view text) {
  boost::json::parse_options options;
  options.max_depth = kDeepestNesting;
  boost::json::error_code error;
  Json message = boost::json::parse(text, error, {}, options);
  if (!error || !(text.starts_with(R"({"return")") || text.starts_with(R"({"error")"))) {
    return message;
  }
  const boost::json::object reason{{"desc", "can't read QEMU's answer: " + error.message()}};
  return boost::json::object{{"error", reason}};
}

bool send_text(int socket, const std::string& text, int passed_fd) {
  iovec bytes{const_cast<char*>(text.data()), text.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &bytes, .msg_iovlen = 1};
  if (passed_fd >= 0) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
    // Safe: `control` has room for one descriptor.
    std::memcpy(CMSG_DATA(header), &passed_fd, sizeof(int));
  }
  return ::sendmsg(socket, &message, MSG_NOSIGNAL | MSG_DONTWAIT) == std::ssize(text);
}

}  // namespace

const Json& json_at(const Json& json, std::string_view pointer) {
  static const Json kNull;
  boost::json::error_code ignored;
  const Json* found = json.find_pointer(pointer, ignored);
  return found != nullptr ? *found : kNull;
}

std::string text_at(const Json& json, std::string_view pointer) {
  const boost::json::string* text = json_at(json, pointer).if_string();
  return text != nullptr ? std::string(*text) : "";
}

int64_t number_at(const Json& json, std::string_view pointer) {
  const int64_t* number = json_at(json, pointer).if_int64();
  return number != nullptr ? *number : 0;
}

bool flag_at(const Json& json, std::string_view pointer) { return json_at(json, pointer) == true; }

const boost::json::array& items_at(const Json& json, std::string_view pointer) {
  static const boost::json::array kNone;
  const boost::json::array* items = json_at(json, pointer).if_array();
  return items != nullptr ? *items : kNone;
}

Duration time_of(const Json& event) {
  return number_at(event, "/timestamp/seconds") * 1s +
         number_at(event, "/timestamp/microseconds") * 1us;
}

Result<Json> Qmp::call(std::string_view command, boost::json::object arguments) {
  return exchange(command, std::move(arguments), -1);
}

Result<> Qmp::order(std::string_view command, boost::json::object arguments) {
  const Result<Json> answer = call(command, std::move(arguments));
  return answer ? Result<>() : fail(answer.error());
}

Result<std::string> Qmp::ask_in_words(const std::string& command) {
  const Result<Json> answer = call("human-monitor-command", {{"command-line", command}});
  if (!answer) return fail(answer.error());
  return text_at(*answer, "");
}

Result<> Qmp::give_fd(std::string_view name, int fd) {
  const Result<Json> given = exchange("getfd", {{"fdname", name}}, fd);
  return given ? Result<>() : fail(given.error());
}

Result<> Qmp::set_migration_capability(std::string_view name, bool on) {
  const boost::json::object capability{{"capability", name}, {"state", on}};
  const Result<Json> set =
      call("migrate-set-capabilities", {{"capabilities", boost::json::array{Json(capability)}}});
  return set ? Result<>() : fail(set.error());
}

Result<Json> Qmp::exchange(std::string_view command, boost::json::object arguments, int passed_fd) {
  // Keep requests short: QEMU reads one byte in each turn of its main loop, and some are sent
  // during the blackout.
  boost::json::object request{{"execute", command}};
  if (!arguments.empty()) request["arguments"] = std::move(arguments);
  if (relay_) {
    const Result<std::string> text = relay_(boost::json::serialize(request), passed_fd);
    if (!text) return fail(text.error());
    const Json answer = read_message(*text);
    if (json_at(answer, "/return").is_null()) return fail(text_at(answer, "/error/desc"));
    return json_at(answer, "/return");
  }
  if (!send_text(fd(), boost::json::serialize(request) + "\n", passed_fd)) {
    return fail_with_errno("can't write to QEMU's monitor");
  }
  while (true) {
    while (const std::optional<Json> message = take_message()) {
      if (const Json& value = json_at(*message, "/return"); !value.is_null()) return value;
      if (!json_at(*message, "/error").is_null()) return fail(text_at(*message, "/error/desc"));
    }
    if (const Result<> more = fill(true); !more) return fail(more.error());
  }
}

void Qmp::without_libvirt(const std::function<void()>& calls) {
  const bool holds = hold_ && hold_(true);
  // QEMU serves its monitors in turn, so a command that it has already read ends before our second.
  if (holds) std::ignore = call("query-status");
  calls();
  if (holds) hold_(false);
}

// QEMU answers in order, and its refusal quotes a command that it does not have.
Result<> Qmp::skip_old_answers() {
  const std::string word = "ferry-" + std::to_string(now().time_since_epoch().count());
  if (!send_text(fd(), R"({"execute":")" + word + "\"}\n", -1)) {
    return fail_with_errno("can't write to QEMU's monitor");
  }
  while (true) {
    while (const std::optional<Json> message = take_message()) {
      if (text_at(*message, "/error/desc").find(word) != std::string::npos) return {};
    }
    if (Result<> more = fill(true); !more) return more;
  }
}

Result<> Qmp::wait_until(const std::function<bool()>& condition) {
  while (!condition()) {
    if (take_message()) continue;
    if (const Result<> more = fill(true); !more) return more;
  }
  return {};
}

Result<> Qmp::read_events() {
  Result<> more = fill(false);
  while (take_message()) {
  }
  return more;
}

std::optional<Json> Qmp::take_message() {
  const size_t end = unread_.find('\n', searched_);
  if (end == std::string::npos) {
    // Its start still tells what it is, and no JSON has that byte.
    constexpr size_t kStart = 16;
    if (unread_.size() > kLongestLine) unread_.replace(kStart, std::string::npos, "\x01");
    searched_ = unread_.size();
    return std::nullopt;
  }
  Json message = read_message(std::string_view(unread_).substr(0, end));
  unread_.erase(0, end + 1);
  searched_ = 0;
  if (on_event_ && json_at(message, "/event").is_string()) on_event_(message);
  return message;
}

Result<> Qmp::fill(bool wait) {
  std::array<char, 16 * kKiB> bytes;  // NOLINT(*-member-init): recv fills it
  const ssize_t count = ::recv(fd(), bytes.data(), bytes.size(), wait ? 0 : MSG_DONTWAIT);
  if (count > 0) unread_.append(bytes.data(), count);
  if (count > 0 || (count < 0 && (errno == EAGAIN || errno == EINTR))) return {};
  return fail("QEMU closed its monitor");
}

}  // namespace ferry::qemu
