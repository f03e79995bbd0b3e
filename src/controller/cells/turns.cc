#include "controller/cells/turns.h"

#include "controller/jobs/job_parts.h"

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
  Question question;
  question.mutable_jobs()->set_active(true);
  for (const auto& [cell, leader] : leadership->cells) {
    if (leader.reign.empty()) continue;
    leaders_.ask(cell.value, question, [this](const Answer& answer) {
      for (const api::Job& part : answer.jobs()) {
        if (!part.after_cell().empty()) release_after(part.after_cell(), answer.cell(), part.id());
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
