#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <set>

#include "base/clock.h"
#include "core/fleet/jobs/shares.h"
#include "core/forecast/figures.h"
#include "programs/controller/api/handlers.h"
#include "programs/controller/api/requests.h"
#include "programs/controller/api/reservation.h"
#include "programs/controller/crypto.h"
#include "programs/controller/jobs/job_parts.h"

namespace ferry::controller {
namespace {

constexpr const char* kKeyHeader = "idempotency-key";
constexpr size_t kLongestKey = 128;
constexpr size_t kIdDigits = 12;
// Long enough for an election, so that a job is seldom left with only some of its parts.
constexpr Duration kRetryTime = 8s;
constexpr Duration kRetryPause = 200ms;

using Error = api::Reply::Error;

bool is_refusal(const Answer& answer) { return answer.has_error() && !is_unavailable(answer); }

Answer refusal(Error::Code code, const std::string& why) {
  Answer answer;
  answer.mutable_error()->set_code(code);
  answer.mutable_error()->set_message(why);
  return answer;
}

// Without these two keys a job follows the policies and the controller's settings, so to leave one
// out is not to give its zero.
bool asks_the_same(const api::JobRequest& one, const api::JobRequest& other) {
  return one.has_mode() == other.has_mode() &&
         one.has_whole_handover_ms() == other.has_whole_handover_ms() &&
         google::protobuf::util::MessageDifferencer::Equivalent(one, other);
}

// Submits a job in three steps: ask every cell which of the job's hosts and guests it has, have
// each such cell do a dry run of its part, and then submit the parts. So a job that any cell would
// refuse reaches none.
class Submission : public std::enable_shared_from_this<Submission> {
 public:
  Submission(CallPtr call, api::Command::SubmitJob whole)
      : call_(std::move(call)), leaders_(call_->parts.leaders), whole_(std::move(whole)) {}

  void start() {
    Question question;
    question.mutable_survey()->set_job(whole_.id());
    *question.mutable_survey()->mutable_request() = whole_.request();
    leaders_.ask_all(question, then(&Submission::look_in_removed_cells));
  }

 private:
  Leaders::OnAnswers then(void (Submission::*step)(const std::vector<Answer>&)) {
    return std::bind_front(step, shared_from_this());
  }

  bool refuses_new_keys() const {
    const api::JobRequest& request = whole_.request();
    // An older leader would open a host as its command exits, though a reboot may be to come.
    const bool patches_with_no_level = request.kind() == api::JobRequest::rolling &&
                                       request.patch_level().empty() &&
                                       call_->parts.services.patch_command.exists();
    return patches_with_no_level &&
           refuses_new_key(*call_, "a roll with no patch_level", wire::Feature::kRollsWithoutLevel);
  }

  bool is_ours(const std::vector<api::Job>& parts) const {
    return std::ranges::all_of(parts, [this](const api::Job& part) {
      return asks_the_same(part.has_first_request() ? part.first_request() : part.request(),
                           whole_.request());
    });
  }

  void refuse_key() {
    call_->refuse(409, "this Idempotency-Key belongs to another request: " + whole_.id());
  }

  void look_in_removed_cells(const std::vector<Answer>& answers) {
    if (const auto away = std::ranges::find_if(answers, is_unavailable); away != answers.end()) {
      return void(call_->failed(*away));
    }
    if (!call_->request.headers.contains(kKeyHeader) || !job_parts_in(answers).empty()) {
      return take_survey(answers);
    }
    recall_job(call_, whole_.id(), answers,
               [this, self = shared_from_this(), answers](const std::vector<api::Job>& parts) {
                 if (parts.empty()) return take_survey(answers);
                 if (!is_ours(parts)) return refuse_key();
                 if (std::ranges::all_of(parts, has_ended)) return respond(parts);
                 call_->refuse(
                     409, "the cell of job " + whole_.id() + " has been removed; use another key");
               });
  }

  void take_survey(const std::vector<Answer>& answers) {
    const api::JobRequest& request = whole_.request();
    const std::vector<api::Job> accepted = job_parts_in(answers);
    if (!is_ours(accepted)) return refuse_key();
    if (!accepted.empty() && accepted[0].cells_size() <= std::ssize(accepted)) {
      return respond(accepted);
    }
    if (accepted.empty() && refuses_new_keys()) return;
    may_have_rival_ =
        accepted.empty() && answers.size() > 1 && call_->request.headers.contains(kKeyHeader);
    for (const Answer& answer : answers) {
      if (!answer.jobs().empty()) had_it_.insert(answer.cell());
    }
    if (const auto no = std::ranges::find_if(answers, is_refusal); no != answers.end()) {
      return withdraw(had_it_, *no);
    }
    // The missing parts were never accepted, or have been forgotten. Neither may start now.
    if (std::ranges::any_of(accepted, [](const api::Job& part) {
          return part.whole_has_ended() || part.state() == api::Job::cancelling ||
                 part.state() == api::Job::cancelled;
        })) {
      return withdraw(had_it_, refusal(Error::conflict,
                                       "the job " + whole_.id() + " has ended; use another key"));
    }

    std::set<std::string> unknown(request.hosts().begin(), request.hosts().end());
    if (!request.vm().empty()) unknown.insert(request.vm());
    std::vector<fleet::CellShare> cells;
    for (const Answer& answer : answers) {
      for (const std::string& name : answer.known_names()) unknown.erase(name);
      if (answer.named_hosts() > 0 || (!request.vm().empty() && !answer.known_names().empty()))
        cells.push_back({answer.cell(), answer.named_hosts()});
    }
    if (!unknown.empty()) {
      if (unknown.contains(request.vm()) && call_->failed(doubt_about_absence(answers))) return;
      return withdraw(had_it_, refusal(Error::impossible,
                                       fmt::format("there is no {} {}",
                                                   request.vm().empty() ? "host or rack" : "guest",
                                                   *unknown.begin())));
    }
    if (!request.vm().empty() && cells.size() > 1) {
      return call_->refuse(
          409, "guests in several cells are called " + request.vm() + ", so give a uid");
    }
    if (cells.empty()) {
      return withdraw(
          had_it_, refusal(Error::impossible, "none of those hosts matches " + request.selector()));
    }
    for (size_t index = 0; api::Command::SubmitJob & part : fleet::split_job(whole_, cells)) {
      Question& question = parts_.emplace_back(call_->question_for({}));
      question.set_cell(cells[index++].cell);
      part.set_is_late(!had_it_.empty());
      *question.mutable_command()->mutable_submit_job() = std::move(part);
    }
    request.dry_run() || request.must_fit() || parts_.size() > 1 ? rehearse() : submit();
  }

  void rehearse() {
    std::vector<Question> rehearsals;
    for (const Question& part : parts_) {
      if (had_it_.contains(part.cell())) continue;
      auto& job = *rehearsals.emplace_back(part).mutable_command()->mutable_submit_job();
      job.mutable_request()->set_dry_run(true);
    }
    leaders_.ask_each(std::move(rehearsals), then(&Submission::take_plans));
  }

  void take_plans(const std::vector<Answer>& answers) {
    if (const auto no = std::ranges::find_if(answers, is_refusal); no != answers.end()) {
      return withdraw(had_it_, *no);
    }
    if (call_->failed(answers)) return;
    std::vector<api::Plan> plans;
    for (const Answer& answer : answers) plans.push_back(answer.plan());
    api::Plan plan = join_plans(plans);
    if (whole_.request().dry_run()) {
      const uint32_t whole_ms = whole_.request().has_whole_handover_ms()
                                    ? whole_.request().whole_handover_ms()
                                    : call_->parts.services.options.whole_handover_ms;
      for (const api::Mode mode : {api::postcopy, api::hybrid}) {
        *plan.add_forecasts() = forecast::Figures().forecast(plan, mode, whole_ms * 1ms);
      }
      return call_->respond(200, to_json(plan));
    }
    // Skip the check for room if a cell already has its part from an earlier request, because the
    // other cells must then get theirs too.
    const auto misfit = std::ranges::find_if(plan.unplaced(), &api::Waiting::fits_nowhere);
    if (misfit == plan.unplaced().end() || !whole_.request().must_fit() || !had_it_.empty()) {
      return submit();
    }
    call_->refuse(422,
                  fmt::format("nothing was started, since {} of its guests would fit nowhere, "
                              "such as {}: {}. A dry run lists them all",
                              std::ranges::count_if(plan.unplaced(), &api::Waiting::fits_nowhere),
                              misfit->vm(), misfit->reason()));
  }

  void submit() {
    if (may_have_rival_) return reserve_id();
    leaders_.ask_each(parts_, then(&Submission::take_results));
  }

  // Another request with this key may be on its way to other cells.
  void reserve_id() {
    call_->parts.reservations.make(
        "job:" + whole_.id(), sha256(whole_.request().SerializeAsString()),
        [this, self = shared_from_this()](const Result<Reservation>& made) {
          if (!made) return call_->refuse(503, made.error());
          reservation_ = *made;
          Question question;
          question.set_job(whole_.id());
          leaders_.ask_all(question, then(&Submission::take_rivals));
        });
  }

  void take_rivals(const std::vector<Answer>& answers) {
    const bool is_taken = !is_ours(job_parts_in(answers));
    may_have_rival_ = is_taken || (reservation_ && reservation_->has_rival) ||
                      std::ranges::any_of(answers, &Answer::has_error);
    if (!may_have_rival_) return submit();
    release_id();
    if (is_taken) return refuse_key();
    if (!call_->failed(answers))
      call_->refuse(503, "another request is using this Idempotency-Key");
  }

  void release_id() {
    if (reservation_) {
      call_->parts.reservations.release(*reservation_, Reservations::Scope::kOwn, [] {});
    }
    reservation_.reset();
  }

  void take_results(const std::vector<Answer>& answers) {
    // A part may still be accepted, so its id stays reserved until housekeeping clears it.
    if (std::ranges::any_of(answers, is_unavailable)) reservation_.reset();
    release_id();
    if (const auto no = std::ranges::find_if(answers, is_refusal); no != answers.end()) {
      // A cell whose answer was lost may have its part too.
      std::set<std::string> cells = had_it_;
      for (const Answer& answer : answers) {
        if (!is_refusal(answer)) cells.insert(answer.cell());
      }
      return withdraw(cells, *no);
    }
    // A job that some cell has accepted needs all its parts, whatever has been asked since. If
    // that was to stop it, a late part learns so from the others before it starts anything.
    const bool has_begun = !job_parts_in(answers).empty();
    if (has_begun) {
      for (Question& part : parts_) {
        part.mutable_command()->clear_fence();
        part.mutable_command()->mutable_submit_job()->set_is_late(true);
      }
    }
    if (std::ranges::any_of(answers, is_unavailable) && now() < give_up_at_ &&
        (has_begun || std::ranges::none_of(answers, is_overtaken))) {
      return leaders_.later(kRetryPause, [self = shared_from_this()] { self->submit(); });
    }
    if (!call_->failed(answers)) respond(job_parts_in(answers));
  }

  // A refusal must leave nothing running, so it is given only once the parts that `cells` may have,
  // from this request or an earlier one with its key, are known to be cancelled.
  void withdraw(const std::set<std::string>& cells, Answer no) {
    if (cells.empty()) return void(call_->failed(no));
    std::vector<Question> cancels;
    for (const std::string& cell : cells) {
      cancels.emplace_back().set_cell(cell);
      cancels.back().mutable_command()->set_cancel_job(whole_.id());
    }
    leaders_.ask_each(std::move(cancels), [call = call_, id = whole_.id(),
                                           no](const std::vector<Answer>& answers) mutable {
      std::string& why = *no.mutable_error()->mutable_message();
      if (std::ranges::any_of(answers, is_unavailable)) {
        return call->refuse(503, why + "; job " + id + " may be running in some of its cells");
      }
      if (!job_parts_in(answers).empty()) why += "; what had begun of job " + id + " is cancelled";
      call->failed(no);
    });
  }

  void respond(const std::vector<api::Job>& parts) {
    const auto job = join_job(parts);
    if (!job) return call_->refuse(409, "the job " + whole_.id() + " has ended; use another key");
    call_->respond(201, to_json(*job));
  }

  const CallPtr call_;
  Leaders& leaders_;
  const api::Command::SubmitJob whole_;
  const Time give_up_at_ = now() + kRetryTime;
  std::vector<Question> parts_;
  bool may_have_rival_ = false;
  std::optional<Reservation> reservation_;
  std::set<std::string> had_it_;  // cells that took their part from an earlier request
};

// Whoever may try a job is told what is wrong with the request.
bool asks_for_dry_run(std::string_view body) {
  const Result<json::object> object = parse_object(body);
  const json::value* flag = object ? object->if_contains("dry_run") : nullptr;
  return flag != nullptr && *flag == true;
}

}  // namespace

void submit_job(const CallPtr& call) {
  const auto request = parse_job_request(call->request.body);
  const bool dry_run = request ? request->dry_run() : asks_for_dry_run(call->request.body);
  if (!dry_run && !call->may_change()) return;
  if (!request) return call->refuse(400, request.error());
  if (call->user.is_host && !dry_run && request->kind() != api::JobRequest::migrate) {
    return call->refuse(403, "a host's token may only move that host's VMs one by one");
  }

  // The id follows from the key, so any controller recognises a repeat without keeping a table.
  std::string key = std::to_string(random_number());
  const auto given = call->request.headers.find(kKeyHeader);
  if (given != call->request.headers.end() && !dry_run) key = given->second;
  if (key.empty() || key.size() > kLongestKey) {
    return call->refuse(400, fmt::format("an Idempotency-Key has 1 to {} bytes", kLongestKey));
  }
  api::Command::SubmitJob whole;
  whole.set_id("j-" + sha256(key).substr(0, kIdDigits));
  whole.set_created_by(call->user.name);
  *whole.mutable_request() = *request;
  std::make_shared<Submission>(call, std::move(whole))->start();
}

}  // namespace ferry::controller
