#include "core/transport/rations.h"

#include <algorithm>

namespace ferry::transport {
namespace {

constexpr uint32_t kCleanAnswersForTrial = 4;

}  // namespace

Rations::Limit& Rations::of(const std::string& name, Time now) {
  Path& path = paths_[name];
  path.is_pooled = path.is_pooled && pool_.ration.rate(now);
  return path.is_pooled ? pool_ : path.own;
}

std::array<AnswerQueue*, 2> Rations::queues(const std::string& path) {
  return {&pool_.queue, &paths_[path].own.queue};
}

void Rations::join_pool(Path& path) {
  path.own.ration = {};
  path.is_pooled = true;
  path.clean_answers = 0;
}

void Rations::on_resumed(const std::string& path, Time now) {
  pool_.ration.expect_crowd(now);
  join_pool(paths_[path]);
}

void Rations::on_sample(const std::string& name, const LaneSample& sample, uint32_t migrations,
                        Time now) {
  of(name, now).ration.on_sample(sample, migrations, now);
  Path& path = paths_[name];
  const bool lost = sample.lost_bytes > 0;
  if (path.is_pooled) {
    path.clean_answers = lost ? 0 : path.clean_answers + (sample.delivered_bytes >= kPageBytes);
    if (path.clean_answers < kCleanAnswersForTrial || !pool_.ration.is_needed(now)) return;
    const auto pooled = [](const auto& entry) { return entry.second.is_pooled; };
    if (std::ranges::count_if(paths_, pooled) == 1) return;  // the losses were its own
    path.is_pooled = false;
    path.own.ration.expect_crowd(now);
  } else if (path.own.ration.is_needed(now) || (lost && path.own.ration.rate(now))) {
    if (!pool_.ration.rate(now)) pool_.ration = path.own.ration;
    join_pool(path);
  }
}

}  // namespace ferry::transport
