#include "programs/agent/probes.h"

#include "core/transport/path.h"

namespace ferry::agent {
namespace {

// These limit how much work another host can cause here with its probes.
constexpr size_t kMostProbesForEachHost = 1024;
constexpr uint32_t kMostPings = 128;
constexpr Duration kTimeToNextFrame = 7s;

}  // namespace

// The lane's handlers own this, so it lasts as long as they do.
struct Probes::Probe {
  Probe(net::Lane& connection, size_t& open) : lane(connection), count(++open) {}
  Probe(const Probe&) = delete;
  ~Probe() { --count; }

  net::Lane& lane;
  size_t& count;
  uint32_t frames = 0;
};

void Probes::take(const std::shared_ptr<net::Lane>& lane, const wire::Frame& ping) {
  lane->move_to(urgent_, [this, lane, ping] { admit(lane, ping); });
}

void Probes::admit(const std::shared_ptr<net::Lane>& lane, const wire::Frame& ping) {
  size_t& open = open_[lane->peer().name];
  if (open >= kMostProbesForEachHost) return lane->close();
  const auto probe = std::make_shared<Probe>(*lane, open);
  lane->mark_urgent();
  lane->attach(urgent_, {.on_frame = std::bind_front(&Probes::on_frame, this, probe)});
  on_frame(probe, ping);
}

void Probes::on_frame(const std::shared_ptr<Probe>& probe, const wire::Frame& frame) {
  const std::shared_ptr<net::Lane> lane = probe->lane.shared_from_this();
  ++probe->frames;
  if (!frame.message.has_ping()) return on_hello_(lane, frame);
  if (probe->frames > kMostPings) return lane->close();
  lane->send({wire::encode_frame_head(frame.epoch, transport::pong_for(frame.message.ping()), 0)});
  urgent_.after(kTimeToNextFrame, [weak = std::weak_ptr(probe), frames = probe->frames] {
    if (const auto idle = weak.lock(); idle && idle->frames == frames) idle->lane.close();
  });
}

}  // namespace ferry::agent
