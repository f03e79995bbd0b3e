#pragma once

#include <array>
#include <map>
#include <string>

#include "core/transport/answer_queue.h"
#include "core/transport/ration.h"

namespace ferry::transport {

// Which of a host's paths are rationed together. A host can't see where a bottleneck is, so all the
// paths that have just resumed, or are losing heavily, are pooled as if they shared one. But one
// destination's bad port must not hold up the guests that go elsewhere. So a path that loses
// nothing while the pool does is given a trial: a ration of its own, which soon ends if the path is
// healthy.
//
//                 a resume, or heavy loss            a few clean answers
//         free ───────────────────────────▶ pooled ───────────────────────▶ on trial
//          ▲ ▲        the ration ends         │ ▲          any loss           │ │
//          │ └────────────────────────────────┘ └─────────────────────────────┘ │
//          └─────────────────────────── the ration ends ────────────────────────┘
class Rations {
 public:
  struct Limit {
    Ration ration;
    AnswerQueue queue;
  };

  // What limits this path now. Its ration may have no rate.
  Limit& of(const std::string& path, Time now);
  const Ration& pool() const { return pool_.ration; }

  void on_resumed(const std::string& path, Time now);
  // `migrations` is how many have the same limit.
  void on_sample(const std::string& path, const LaneSample& sample, uint32_t migrations, Time now);
  // The queues that may have an answer of this path's.
  std::array<AnswerQueue*, 2> queues(const std::string& path);
  // No migration uses it any more.
  void forget(const std::string& path) { paths_.erase(path); }

 private:
  struct Path {
    Limit own;  // while the path is free, this only watches for heavy loss
    bool is_pooled = false;
    uint32_t clean_answers = 0;  // in a row
  };

  void join_pool(Path& path);

  Limit pool_;
  std::map<std::string, Path> paths_;
};

}  // namespace ferry::transport
