#include "programs/controller/cells/turns.h"

#include "programs/controller/jobs/job_parts.h"

namespace ferry::controller {
namespace {

constexpr Duration kInterval = 500ms;

}  // namespace

Turns::Turns(const Election& election, Leaders& leaders, net::EventLoop& loop)
    : election_(election), leaders_(leaders), timer_(loop) {
  loop.post([this] { timer_.every(kInterval, [this] { look_for_waiting_parts(); }); });
}

void Turns::look_for_waiting_parts() {
  const auto leadership = election_.leadership();
  if (leadership->cells.size() < 2) return;
  followed_.clear();
  Question question;
  question.mutable_jobs()->set_active(true);
  for (const auto& [cell, leader] : leadership->cells) {
    if (leader.term_name.empty()) continue;
    leaders_.ask(cell.value, question, [this](const Answer& answer) {
      for (const api::Job& part : answer.jobs()) {
        if (!part.after_cell().empty()) release_after(part.after_cell(), answer.cell(), part.id());
        if (part.canary().state() == api::Canary::waiting) follow_canary(answer.cell(), part);
        if (part.cells_size() > 1 && followed_.insert(part.id()).second) follow_halts(part);
      }
    });
  }
}

// The canary is in the job's first cell. That cell's part may end before any canary has passed, as
// when its hosts were all patched already, or it may have no guest to try the canary with. The next
// cell then has the canary, and so on, so that the patch is never on trial in two cells at once.
void Turns::follow_canary(const std::string& cell, const api::Job& part, int index) {
  const auto stop_waiting = [=, this, job = part.id()](bool passed) {
    Question news;
    news.mutable_command()->mutable_canary_ended()->set_job(job);
    news.mutable_command()->mutable_canary_ended()->set_passed(passed);
    leaders_.ask(cell, news, [](const Answer&) {});
  };
  if (index == part.cells_size() || part.cells(index) == cell) return stop_waiting(false);
  Question question;
  question.set_job(part.id());
  leaders_.ask(part.cells(index), question, [=, this](const Answer& answer) {
    if (answer.jobs().empty()) return;
    const api::Canary& canary = answer.jobs(0).canary();
    if (canary.state() == api::Canary::passed && !canary.soaked_empty()) return stop_waiting(true);
    if (canary.soaked_empty() || has_ended(answer.jobs(0))) follow_canary(cell, part, index + 1);
  });
}

// Every cell is asked, since guests may also die in one whose part has ended. A halt is passed on
// for as long as it stands, to the cells that are led here.
void Turns::follow_halts(const api::Job& part) {
  Question question;
  question.mutable_command()->set_find_halt(part.id());
  for (const std::string& cell : part.cells()) {
    leaders_.ask(cell, question, [this, job = part.id()](const Answer& answer) {
      if (answer.jobs().empty() || answer.jobs(0).halt_id().empty()) return;
      Question news;
      api::Command::HaltJob& halt = *news.mutable_command()->mutable_halt_job();
      halt.set_job(job);
      halt.set_id(answer.jobs(0).halt_id());
      halt.set_reason(answer.jobs(0).reason());
      const auto leadership = election_.leadership();
      for (const auto& [other, leader] : leadership->cells) {
        if (leader.term_name.empty() || other.value == answer.cell()) continue;
        leaders_.ask(other.value, news, [](const Answer&) {});
      }
    });
  }
}

void Turns::release_after(const std::string& earlier_cell, const std::string& cell,
                          const std::string& job) {
  Question question;
  question.set_job(job);
  leaders_.ask(earlier_cell, question, [=, this](const Answer& answer) {
    if (answer.jobs().empty() || !has_ended(answer.jobs(0))) return;
    // A part with nothing to do may end before its own turn has come.
    const std::string& still_earlier = answer.jobs(0).after_cell();
    if (!still_earlier.empty()) return release_after(still_earlier, cell, job);
    Question release;
    release.mutable_command()->set_release_job(job);
    leaders_.ask(cell, release, [](const Answer&) {});
  });
}

}  // namespace ferry::controller
