// ferry-verify: see docs/reference/guest.md.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <optional>

#include "base/log.h"
#include "programs/guest/verifier.h"
#include "wire/guest.pb.h"
#include "wire/packet.h"

namespace ferry::guest {
namespace {

enum ExitCode { kRight = 0, kWrong = 1, kUnchecked = 2 };

constexpr timeval kAnswerLimit{.tv_sec = 60};

// The guest stays paused for as long as the connection is open.
struct Inspection {
  Fd connection;
  Fd image;
  State state;
};

Result<Inspection> inspect(const std::string& socket_path) {
  Result<Fd> connection = wire::connect_to_path(socket_path);
  if (!connection) return fail(connection.error());
  ::setsockopt(connection->get(), SOL_SOCKET, SO_RCVTIMEO, &kAnswerLimit, sizeof kAnswerLimit);

  wire::GuestCommand command;
  command.mutable_inspect();
  wire::GuestStatus status;
  std::vector<Fd> fds;
  Result<wire::Transfer> transfer = wire::send_packet(connection->get(), command);
  if (transfer) transfer = wire::receive_packet(connection->get(), status, &fds);
  if (!transfer) return fail(transfer.error());
  if (*transfer != wire::Transfer::kDone) return fail("the guest did not answer");
  if (!status.refusal().empty()) return fail(status.refusal());
  if (fds.empty()) return fail("the guest did not pass its image");

  Result<State> state = decode_state(status.state());
  if (!state) return fail(state.error());
  return Inspection{std::move(*connection), std::move(fds.front()), std::move(*state)};
}

Result<ExitCode> run(const std::string& socket_path, const std::optional<std::string>& json) {
  const Result<Workload> workload = parse_workload(json.value_or("{}"));
  if (!workload) return fail(workload.error());
  Result<Inspection> guest = inspect(socket_path);
  if (!guest) return fail(guest.error());
  if (json) guest->state.workload = *workload;

  const Result<Verdict> verdict = verify(guest->state, guest->image.get());
  if (!verdict) return fail(verdict.error());
  fmt::print(R"({{"ok":{},"pages":{},"steps":{},"bad_pages":{},"first_bad_pages":[{}],)"
             R"("bad_digests":[{}]}})"
             "\n",
             verdict->ok(), guest->state.pages, verdict->steps, verdict->bad_pages,
             fmt::join(verdict->first_bad_pages, ","), fmt::join(verdict->bad_digests, ","));
  return verdict->ok() ? kRight : kWrong;
}

ExitCode report_unchecked(const std::string& why) {
  fmt::print("{{\"ok\":false,\"error\":{}}}\n", LogField("error", why).json);
  return kUnchecked;
}

}  // namespace
}  // namespace ferry::guest

int main(int argc, char** argv) {
  std::string socket_path;
  std::optional<std::string> workload;
  CLI::App app("Checks a guest against a replay of its workload.", "ferry-verify");
  app.set_version_flag("--version", "ferry-verify " FERRY_VERSION);
  app.add_option("--socket", socket_path, "The guest's socket")->required();
  app.add_option("--workload", workload, "Replay this (JSON), not what the guest says it runs");
  try {
    app.parse(argc, argv);
    const auto code = ferry::guest::run(socket_path, workload);
    return code ? *code : ferry::guest::report_unchecked(code.error());
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const std::exception& error) {
    return ferry::guest::report_unchecked(error.what());
  }
}
