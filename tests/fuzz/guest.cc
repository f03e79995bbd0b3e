// A packet on a guest's socket, the state that one carries, and the workload's JSON. Any state that
// is accepted must be safe to run.
#include "input.h"
#include "programs/guest/program.h"
#include "wire/guest.pb.h"
#include "wire/packet.h"

namespace ferry::fuzz {
namespace {

using namespace guest;

// The state in a packet that goes through a real socket.
std::string receive_state(const std::string& packet, bool to_agent) {
  static const std::array<int, 2> ends = [] {
    std::array<int, 2> made{};
    FERRY_CHECK(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, made.data()) == 0);
    return made;
  }();
  FERRY_CHECK(::send(ends[0], packet.data(), packet.size(), 0) == std::ssize(packet));
  wire::GuestStatus status;
  wire::GuestCommand command;
  if (to_agent) return wire::receive_packet(ends[1], status) ? status.state() : "";
  return wire::receive_packet(ends[1], command) ? command.load().state() : "";
}

std::string read_state(Input& input) {
  const size_t way = input.below(4);
  if (way < 2) return receive_state(input.rest(), way == 0);
  if (way == 2) {
    const Result<Workload> workload = parse_workload(input.rest());
    return workload ? encode_state(boot_state(*workload, {1000, 3})) : "";
  }
  SavedState saved;
  saved.ParseFromString(encode_state(boot_state({}, {1000, 2})));
  for (int changes = 0; changes < 16 && !input.done(); ++changes) input.mutate(saved);
  return saved.SerializeAsString();
}

}  // namespace

void fuzz(Input& input) {
  Result<State> state = decode_state(read_state(input));
  if (!state) return;
  const Result<State> again = decode_state(encode_state(*state));
  FERRY_CHECK(again && again->vcpus == state->vcpus && again->shape() == state->shape());
  FERRY_CHECK(BootLayout(state->workload, state->pages).version(PageIndex(state->pages - 1)) <= 1);
  if (state->workload.pattern() == Workload::idle) return;
  for (const uint32_t vcpu : {0U, state->shape().vcpus - 1}) {
    const Program program(state->workload, state->shape(), vcpu);
    for (int step = 0; step < 8; ++step) {
      const Access access = program.next(state->vcpus[vcpu]);
      FERRY_CHECK(access.page.value < state->pages);
      state->vcpus[vcpu].saw(access.page, 1);
    }
  }
}

}  // namespace ferry::fuzz
