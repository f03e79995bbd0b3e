#include "programs/agent/forwarder.h"

#include "base/prompt_thread.h"
#include "io/net/lane_dialer.h"
#include "io/net/tcp.h"

namespace ferry::agent {
namespace {

constexpr uint32_t kMbitOfAnUnknownLink = 4000;
constexpr uint32_t kPartsOfTheLink = 4;
// Longer than any lane may be silent.
constexpr Duration kLongestIdle = 10s;
// For so long, a source that has shown its certificate need not do so again.
constexpr Duration kCheckLasts = 10s;
constexpr Duration kSweepInterval = 500ms;

uint32_t rate_mbit(const Options& options) {
  if (options.forwarding_mbit != 0) return options.forwarding_mbit;
  const uint32_t link_mbit = options.link_mbit != 0 ? options.link_mbit : kMbitOfAnUnknownLink;
  return std::max(link_mbit / kPartsOfTheLink, 1U);
}

void answer(net::Lane& lane, const std::string& refusal) {
  wire::LaneMessage message;
  message.mutable_forwarding()->set_refusal(refusal);
  lane.send({wire::encode_frame_head(Epoch(0), message, 0)});
}

}  // namespace

Forwarder::Forwarder(Runtime& runtime)
    : runtime_(runtime),
      limits_(rate_mbit(runtime.options)),
      reactor_("forward", [&runtime] { runtime.cpu.charge(); }) {
  reactor_.post(make_thread_prompt);
}

void Forwarder::take(const std::shared_ptr<net::Lane>& lane,
                     const wire::LaneMessage::Forward& request) {
  lane->move_to(reactor_, [this, lane, request] { admit(lane, request); });
}

Result<> Forwarder::check_certificate(const net::Lane& lane) const {
  const std::string& host = lane.peer().name;
  if (!lane.peer_validity().covers(unix_time())) {
    return fail("the certificate of " + host + " is out of date, or has no authority");
  }
  if (runtime_.revoked_keys.get()->contains(lane.peer_key())) {
    return fail("the key of " + host + " is revoked");
  }
  return {};
}

void Forwarder::admit(const std::shared_ptr<net::Lane>& lane,
                      const wire::LaneMessage::Forward& request) {
  Result<> admitted = check_certificate(*lane);
  if (admitted) make_room(lane->peer().name, request);
  if (admitted) admitted = limits_.admit(runtime_.forwarding_key(), lane->peer().name, request);
  if (!admitted) return refuse(*lane, admitted.error());

  const Id id = ++last_id_;
  connections_[id] = {lane->peer().name, lane->peer_key(), request, net::now(), net::now(), lane};
  if (!std::exchange(will_sweep_, true)) reactor_.after(kSweepInterval, [this] { sweep(); });
  if (request.urgent()) lane->mark_urgent();
  lane->attach(reactor_, {.on_frame = [this, id](const wire::Frame&) { close(id); },
                          .on_fault = [this, id](const net::Lane::Fault&) { close(id); }});
  const Source source{request.source(), request.source_address()};
  const auto known = checked_.find(source);
  known == checked_.end() ? check_source(id, source) : open_tunnel(id, known->second.key);
}

// The oldest connections go first.
void Forwarder::make_room(const std::string& caller, const wire::LaneMessage::Forward& request) {
  if (!transport::check_pass(runtime_.forwarding_key(), caller, request)) return;
  const Time now = net::now();
  for (auto next = connections_.begin(); next != connections_.end();) {
    const auto& [id, held] = *next++;
    if (limits_.must_give_way({held.caller, held.request, now - held.admitted_at}, caller,
                              request)) {
      close(id);
    }
  }
}

void Forwarder::check_source(Id id, const Source& source) {
  const auto on_done = [this, id, source](const Result<std::shared_ptr<net::Lane>>& lane) {
    if (!lane) return close(id, "the source can't be reached: " + lane.error());
    (*lane)->close();
    if (const Result<> sound = check_certificate(**lane); !sound) return close(id, sound.error());
    if (!connections_.contains(id)) return;  // and there may be no sweep to forget this check
    checked_[source] = {(*lane)->peer_key(), net::now()};
    open_tunnel(id, (*lane)->peer_key());
  };
  net::dial_lane(reactor_, runtime_.credentials,
                 {.address = source.second,
                  .peer = {"host", source.first},
                  .still_wanted = [this, id] { return connections_.contains(id); },
                  .on_done = on_done});
}

void Forwarder::open_tunnel(Id id, const std::string& source_key) {
  Connection& connection = connections_.at(id);
  if (runtime_.revoked_keys.get()->contains(source_key)) {
    return close(id, "the key of " + connection.request.source() + " is revoked");
  }
  Result<Fd> onward = net::start_connecting(connection.request.source_address());
  if (!onward) return close(id, onward.error());
  net::tune_for_lane(onward->get());
  if (connection.request.urgent()) net::expedite(onward->get());

  const std::shared_ptr<net::Lane> lane = std::exchange(connection.lane, nullptr);
  lane->attach(reactor_, {});
  answer(*lane, "");
  Fd caller = lane->take_socket();
  if (!caller) return close(id);
  const auto chunk_bytes = [this] {
    limits_.set_busy(runtime_.migrations > 0);
    return limits_.chunk_bytes();
  };
  const auto on_bytes = [this, &connection](size_t bytes) {
    runtime_.counters.add(Counter::kForwardedBytes, bytes);
    connection.active_at = net::now();
    return limits_.charge(bytes, connection.request.urgent(), connection.active_at);
  };
  connection.source_key = source_key;
  connection.tunnel = net::Tunnel::open(reactor_, std::move(caller), std::move(*onward),
                                        {chunk_bytes, on_bytes, [this, id] { close(id); }});
  runtime_.counters.add(Counter::kForwardedConnections);
  log_info("forwarding", {{"destination", connection.caller},
                          {"source", connection.request.source()},
                          {"urgent", connection.request.urgent()}});
}

void Forwarder::refuse(net::Lane& lane, const std::string& reason) {
  runtime_.refuse_connection("can't forward: " + reason);
  answer(lane, reason);
  lane.close();
}

void Forwarder::close(Id id, const std::string& reason) {
  const auto entry = connections_.extract(id);
  if (!entry) return;
  const Connection& connection = entry.mapped();
  limits_.release(connection.caller);
  if (!connection.lane) return;
  reason.empty() ? connection.lane->close() : refuse(*connection.lane, reason);
}

void Forwarder::sweep() {
  const Time now = net::now();
  const auto revoked = runtime_.revoked_keys.get();
  for (auto next = connections_.begin(); next != connections_.end();) {
    const auto& [id, connection] = *next++;
    if (now - connection.active_at > kLongestIdle || revoked->contains(connection.caller_key) ||
        revoked->contains(connection.source_key)) {
      close(id);
    }
  }
  std::erase_if(checked_, [&](const auto& entry) { return now - entry.second.at > kCheckLasts; });
  will_sweep_ = !connections_.empty() || !checked_.empty();
  if (will_sweep_) reactor_.after(kSweepInterval, [this] { sweep(); });
}

}  // namespace ferry::agent
