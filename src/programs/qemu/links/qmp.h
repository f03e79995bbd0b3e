#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <optional>
#include <string>

#include "base/fd.h"
#include "base/result.h"
#include "base/units.h"

namespace ferry::qemu {

using Json = boost::json::value;

// `pointer` is a JSON pointer, such as "/data/status". What is absent or of another type reads as
// null, "", 0, false or [].
const Json& json_at(const Json& json, std::string_view pointer);
std::string text_at(const Json& json, std::string_view pointer);
int64_t number_at(const Json& json, std::string_view pointer);
bool flag_at(const Json& json, std::string_view pointer);
const boost::json::array& items_at(const Json& json, std::string_view pointer);

// In Unix time.
Duration time_of(const Json& event);

// A client of QEMU's monitor. QEMU is not trusted: an answer that can't be read is its command's
// error, and any other such line is skipped. For one thread at a time.
class Qmp {
 public:
  using OnEvent = std::function<void(const Json& event)>;

  // No command has a time limit, since QEMU may be blocked on a page for as long as the network is
  // down.
  explicit Qmp(Fd socket) : socket_(std::move(socket)) {}
  // Or only events come by the socket, and `relay` exchanges each request, with a descriptor or -1,
  // for its answer.
  using Relay = std::function<Result<std::string>(const std::string& request, int fd)>;
  Qmp(Fd socket, Relay relay) : socket_(std::move(socket)), relay_(std::move(relay)) {}

  int fd() const { return socket_.get(); }
  void set_on_event(OnEvent on_event) { on_event_ = std::move(on_event); }
  // For a monitor beside libvirt's, which passes libvirt's lock on the domain. `hold(true)` keeps
  // QEMU from reading libvirt's commands until `hold(false)`, or returns false if there is no need.
  using Hold = std::function<bool(bool on)>;
  void set_hold_on_libvirt(Hold hold) { hold_ = std::move(hold); }
  // QEMU obeys no command of libvirt's between these calls. Through a relay it may, but only as
  // libvirt's lock allows between two queries of its own.
  void without_libvirt(const std::function<void()>& calls);

  // The command's "return", or the peer's reason. Events that come first are handled meanwhile.
  Result<Json> call(std::string_view command, boost::json::object arguments = {});
  // The same, with a descriptor.
  Result<Json> exchange(std::string_view command, boost::json::object arguments, int passed_fd);
  // The same, for a command whose answer is not needed.
  Result<> order(std::string_view command, boost::json::object arguments = {});
  // What a command of the human monitor prints.
  Result<std::string> ask_in_words(const std::string& command);
  // Gives QEMU a descriptor, which one later command may use as "fd:NAME".
  Result<> give_fd(std::string_view name, int fd);
  Result<> set_migration_capability(std::string_view name, bool on);

  // For a monitor that an earlier process has used, and may have left an answer in. Its events are
  // handled.
  Result<> skip_old_answers();
  // Handles events until the condition holds.
  Result<> wait_until(const std::function<bool()>& condition);
  // Handles the events that have already come.
  Result<> read_events();

 private:
  // The next message that has come whole, after handling it if it is an event.
  std::optional<Json> take_message();
  // Reads more bytes: those that have come, or else the next if `wait` is set.
  Result<> fill(bool wait);

  Fd socket_;
  Relay relay_;
  OnEvent on_event_;
  Hold hold_;
  std::string unread_;
  size_t searched_ = 0;  // so many of those bytes have no end of a line
};

}  // namespace ferry::qemu
