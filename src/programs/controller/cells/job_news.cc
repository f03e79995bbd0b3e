#include "programs/controller/cells/job_news.h"

#include <set>

#include "base/clock.h"
#include "core/fleet/jobs/doubts.h"
#include "programs/controller/jobs/job_parts.h"

namespace ferry::controller {
namespace {

constexpr Duration kInterval = 500ms;
constexpr Duration kAnswerLasts = 3s;

std::vector<api::PatchTrouble> troubles_in(const Answer& answer) {
  std::vector<api::PatchTrouble> troubles;
  for (const api::PatchTrouble& trouble : answer.troubles()) {
    // Such a roll judges its level more closely, and says so by being held.
    const auto has_level = [&](const api::Job& roll) {
      return !has_ended(roll) && roll.request().patch_level() == trouble.level();
    };
    if (trouble.is_loss() || std::ranges::none_of(answer.jobs(), has_level)) {
      troubles.push_back(trouble);
    }
  }
  return troubles;
}

}  // namespace

JobNews::JobNews(const Election& election, Leaders& leaders, net::EventLoop& loop)
    : election_(election), leaders_(leaders), timer_(loop) {
  loop.post([this] { timer_.every(kInterval, [this] { look_for_jobs(); }); });
}

void JobNews::look_for_jobs() {
  const auto leadership = election_.leadership();
  std::erase_if(answers_,
                [&](const auto& last) { return !leadership->cells.contains(CellId(last.first)); });
  if (leadership->cells.size() < 2) return;
  std::vector<std::string> own_cells;
  for (const auto& [cell, leader] : leadership->cells) {
    if (!leader.term_name.empty()) own_cells.push_back(cell.value);
  }
  Question question;
  question.mutable_jobs()->set_active(true);
  question.mutable_jobs()->set_or_not_over(true);
  const auto seen = std::make_shared<std::set<std::string>>();
  const Time asked_at = now();
  for (const auto& [id, leader] : leadership->cells) {
    leaders_.ask(id.value, question, [=, this, cell = id.value](const Answer& answer) {
      if (is_unavailable(answer)) return;
      const bool is_own = std::ranges::count(own_cells, cell) > 0;
      LastAnswer& last = answers_[cell];
      const std::map<std::string, Time> known = std::move(last.jobs_seen_at);
      last = {.as_of = asked_at, .troubles = troubles_in(answer)};
      for (const api::Job& part : answer.jobs()) {
        if (!has_ended(part) && !part.held().empty()) last.held_rolls.push_back(part);
        const bool needs_news = part.cells_size() > 1 || !part.request().patch_level().empty();
        const Time seen_at = known.contains(part.id()) ? known.at(part.id()) : asked_at;
        last.jobs_seen_at[part.id()] = seen_at;
        if (is_own && needs_news && knows_other_rolls(part, seen_at) &&
            seen->insert(part.id()).second) {
          pass_on(part, own_cells);
        }
      }
    });
  }
}

// A cell may have a roll that is held, unless it has answered lately, and since this one began.
bool JobNews::knows_other_rolls(const api::Job& job, Time seen_at) const {
  if (has_ended(job) || job.request().patch_level().empty()) return true;
  const auto leadership = election_.leadership();
  return std::ranges::all_of(leadership->cells, [&](const auto& entry) {
    const std::string& cell = entry.first.value;
    const auto last = answers_.find(cell);
    return (last != answers_.end() &&
            last->second.as_of >= std::max(seen_at, now() - kAnswerLasts)) ||
           std::ranges::count(job.cells(), cell) > 0;
  });
}

std::string JobNews::other_rolls_doubt(const api::Job& job) const {
  const std::string& level = job.request().patch_level();
  for (const auto& [cell, last] : answers_) {
    // A roll of one cell sees that cell's other rolls itself, and sooner.
    if (level.empty() || (job.cells_size() == 1 && job.cells(0) == cell)) continue;
    for (const api::Job& roll : last.held_rolls) {
      if (roll.id() != job.id() && roll.request().patch_level() == level)
        return fleet::as_doubt_of(roll);
    }
  }
  return "";
}

// A cell that can't answer may have bad news, so then none is passed on, and a roll waits.
void JobNews::pass_on(const api::Job& job, const std::vector<std::string>& own_cells) {
  std::vector<Question> questions;
  for (const std::string& cell : job.cells()) {
    questions.emplace_back().set_cell(cell);
    questions.back().set_job(job.id());
    questions.back().mutable_waiting()->set_limit(1);
  }
  leaders_.ask_each(std::move(questions), [=, this, id = job.id(),
                                           doubt = other_rolls_doubt(job)](const auto& answers) {
    if (std::ranges::any_of(answers, is_unavailable)) return;
    Question news;
    api::Command::JobNews& command = *news.mutable_command()->mutable_job_news();
    command.set_job(id);
    command.set_other_rolls_doubt(doubt);
    for (const auto& [cell, last] : answers_) {
      if (job.request().patch_level().empty() || std::ranges::count(job.cells(), cell) > 0)
        continue;
      for (const api::PatchTrouble& trouble : last.troubles) {
        if (trouble.level() == job.request().patch_level()) *command.add_troubles() = trouble;
      }
    }
    for (const Answer& answer : answers) {
      if (!answer.jobs().empty()) (*command.mutable_parts())[answer.cell()] = answer.jobs(0);
    }
    if (const auto whole = join_job(job_parts_in(answers)); whole && has_ended(*whole)) {
      *command.mutable_whole() = *whole;
    }
    for (const std::string& cell : own_cells) {
      if (command.parts().contains(cell)) leaders_.ask(cell, news, [](const Answer&) {});
    }
  });
}

}  // namespace ferry::controller
