#include "programs/agent/hold_socket.h"

#include <fmt/format.h>

#include "programs/agent/line_socket.h"
#include "wire/packet.h"

namespace ferry::agent {

HoldSocket::HoldSocket(Runtime& runtime) {
  if (runtime.options.hold_socket.empty()) return;
  Result<Fd> socket = wire::connect_to_path(runtime.options.hold_socket, SOCK_STREAM);
  if (!socket) {
    log_warning("no_hold_socket", {{"reason", socket.error()}});
    return;
  }
  socket_ = std::make_shared<Fd>(std::move(*socket));
  read_lines(
      runtime.host, socket_, [this](std::string_view line) { release(std::string(line)); },
      [this] {
        socket_.reset();
        while (!held_.empty()) release(std::string(held_.begin()->first));
      });
}

void HoldSocket::hold(const std::shared_ptr<Migration>& migration, migration::HoldPoint point) {
  if (!socket_) return migration->release(point);
  const std::string_view name = migration::kHoldPointNames[static_cast<size_t>(point)];
  held_[fmt::format("{} {}", name, migration->spec().id())] = {migration, point};
  std::string line = fmt::format(R"({{"point":"{}")", name);
  for (const LogField& field : migration->log_fields()) {
    line += fmt::format(R"(,"{}":{})", field.key, field.json);
  }
  flush_log();  // a test may kill the agent as soon as it reads the next line
  write_line(*socket_, line + "}");
}

void HoldSocket::release(const std::string& line) {
  const auto entry = held_.extract(line);
  if (entry.empty()) return;
  if (const auto migration = entry.mapped().migration.lock()) {
    migration->release(entry.mapped().point);
  }
}

}  // namespace ferry::agent
