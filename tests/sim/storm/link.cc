#include "tests/sim/storm/link.h"

#include <utility>

namespace ferry::sim {
namespace {

constexpr uint64_t kTurnBytes = 16 * kKiB;

}  // namespace

void Link::send(const std::shared_ptr<Stream>& stream, wire::Frame frame) {
  const uint64_t bytes =
      wire::kFrameHeaderBytes + frame.message.ByteSizeLong() + frame.payload.size();
  if (stream->queue.empty()) turns_.push_back(stream);
  stream->queue.push_back({std::move(frame), bytes});
  if (!std::exchange(busy_, true)) take_turn();
}

void Link::take_turn() {
  std::shared_ptr<Stream> stream;
  for (; !turns_.empty() && !stream; turns_.pop_front()) {
    if (!cut_) stream = turns_.front().lock();
  }
  busy_ = stream != nullptr;
  if (!busy_) return;

  Stream::Queued& first = stream->queue.front();
  const uint64_t bytes = std::min(first.bytes_left, kTurnBytes);
  std::optional<wire::Frame> whole;
  if ((first.bytes_left -= bytes) == 0) {
    whole = std::move(first.frame);
    stream->queue.pop_front();
  }
  if (!stream->queue.empty()) turns_.push_back(stream);

  const Duration on_the_wire(bytes * 8000 / mbit_);
  scheduler_.after(on_the_wire, [this] { take_turn(); });
  scheduler_.after(on_the_wire + kOneWayDelay,
                   [weak = std::weak_ptr(stream), whole = std::move(whole)] {
                     if (const auto open = weak.lock()) {
                       whole ? open->on_frame(*whole) : open->on_bytes();
                     }
                   });
}

}  // namespace ferry::sim
