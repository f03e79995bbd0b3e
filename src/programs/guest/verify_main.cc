// ferry-verify: see docs/reference/guest.md.

#include <fcntl.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <optional>

#include "base/log.h"
#include "programs/guest/disk.h"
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
  Fd disk;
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
  Fd disk = state->disk_blocks > 0 ? std::move(fds.back()) : Fd();
  return Inspection{std::move(*connection), std::move(fds.front()), std::move(*state),
                    std::move(disk)};
}

Result<ExitCode> run(const std::string& socket_path, const std::optional<std::string>& json) {
  const Result<Workload> workload = parse_workload(json.value_or("{}"));
  if (!workload) return fail(workload.error());
  Result<Inspection> guest = inspect(socket_path);
  if (!guest) return fail(guest.error());
  if (json) guest->state.workload = *workload;

  const Result<Verdict> verdict = verify(guest->state, guest->image.get());
  if (!verdict) return fail(verdict.error());
  const State& state = guest->state;
  const Result<uint64_t> bad_blocks =
      count_bad_blocks(guest->disk.get(), state.workload, state.disk_blocks,
                       state.disk_blocks > 0 ? state.disk_writes : 0);
  if (!bad_blocks) return fail(bad_blocks.error());
  const bool is_right = verdict->ok() && *bad_blocks == 0;
  const std::string of_disk =
      state.disk_blocks == 0
          ? ""
          : fmt::format(R"(,"disk_writes":{},"bad_blocks":{})", state.disk_writes, *bad_blocks);
  fmt::print(R"({{"ok":{},"pages":{},"steps":{},"bad_pages":{},"first_bad_pages":[{}],)"
             R"("bad_digests":[{}]{}}})"
             "\n",
             is_right, state.pages, verdict->steps, verdict->bad_pages,
             fmt::join(verdict->first_bad_pages, ","), fmt::join(verdict->bad_digests, ","),
             of_disk);
  return is_right ? kRight : kWrong;
}

// The guest has died, some time after it was told that so many writes were saved.
Result<ExitCode> check_disk(const std::string& path, const std::optional<std::string>& json,
                            uint64_t saved_writes) {
  const Result<Workload> workload = parse_workload(json.value_or("{}"));
  if (!workload) return fail(workload.error());
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const off_t bytes = file ? ::lseek(file.get(), 0, SEEK_END) : -1;
  if (bytes < 0) return fail_with_errno("can't read " + path);
  const uint64_t blocks = static_cast<uint64_t>(bytes) / kPageBytes;
  if (blocks == 0) return fail(path + " is empty");
  const Result<uint64_t> bad_blocks =
      count_bad_blocks(file.get(), *workload, blocks, saved_writes, workload->disk_flush_every());
  if (!bad_blocks) return fail(bad_blocks.error());
  fmt::print("{{\"ok\":{},\"blocks\":{},\"bad_blocks\":{}}}\n", *bad_blocks == 0, blocks,
             *bad_blocks);
  return *bad_blocks == 0 ? kRight : kWrong;
}

ExitCode report_unchecked(const std::string& why) {
  fmt::print("{{\"ok\":false,\"error\":{}}}\n", LogField("error", why).json);
  return kUnchecked;
}

}  // namespace
}  // namespace ferry::guest

int main(int argc, char** argv) {
  std::string socket_path;
  std::string disk_path;
  uint64_t saved_writes = 0;
  std::optional<std::string> workload;
  CLI::App app("Checks a guest against a replay of its workload.", "ferry-verify");
  app.set_version_flag("--version", "ferry-verify " FERRY_VERSION);
  CLI::Option* socket = app.add_option("--socket", socket_path, "The guest's socket");
  CLI::Option* disk =
      app.add_option("--disk", disk_path, "Or the disk of a guest that has died")->excludes(socket);
  app.add_option("--saved-writes", saved_writes, "How many that disk must have")->needs(disk);
  app.add_option("--workload", workload, "Replay this (JSON), not what the guest says it runs");
  try {
    app.parse(argc, argv);
    if (socket->empty() && disk->empty()) throw CLI::RequiredError("--socket");
    const auto code = disk->empty() ? ferry::guest::run(socket_path, workload)
                                    : ferry::guest::check_disk(disk_path, workload, saved_writes);
    return code ? *code : ferry::guest::report_unchecked(code.error());
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const std::exception& error) {
    return ferry::guest::report_unchecked(error.what());
  }
}
