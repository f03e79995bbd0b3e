#include <fnmatch.h>

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "base/ids.h"
#include "programs/controller/api/handlers.h"
#include "programs/controller/api/requests.h"
#include "wire/census.h"
#include "wire/domain_names.h"
#include "wire/labels.h"

namespace ferry::controller {
namespace {

// A page ends with the host that reaches either, so that it is answered within a few seconds.
constexpr size_t kHostsOfAPage = 100;
constexpr size_t kDomainsOfAPage = 32;

Result<api::EnrolRequest> parse_enrol_request(std::string_view body) {
  const auto object = parse_object(body);
  if (!object) return fail(object.error());
  api::EnrolRequest request;
  if (auto read = from_json(*object, request); !read) return fail(read.error());
  if (auto filled = refuse_blanks(*object, {"selector", "anti_affinity"}); !filled)
    return fail(filled.error());
  if (!is_valid_name(request.hosts())) return fail("'hosts' must name a host, a rack or all");
  if (object->contains("domains") && request.domains().empty()) return fail("'domains' is empty");
  if (auto valid = wire::check_selector(request.selector()); !valid) {
    return fail("'selector': " + valid.error());
  }
  if (auto valid = wire::check_labels(request.labels()); !valid) return fail(valid.error());
  if (auto valid = check_group(request.anti_affinity()); !valid) return fail(valid.error());
  return request;
}

// Makes a guest for each unknown domain on one page of hosts.
class Enrolment : public std::enable_shared_from_this<Enrolment> {
 public:
  Enrolment(CallPtr call, api::EnrolRequest request)
      : call_(std::move(call)),
        request_(std::move(request)),
        receipt_(request_.dry_run() ? "" : call_->question_for({}).receipt()) {}

  // A survey has the hosts count their domains afresh, so that one which has just started is seen.
  void start() {
    Question survey;
    survey.set_receipt(receipt_);
    survey.set_is_provisional(true);
    api::JobRequest& which = *survey.mutable_survey()->mutable_request();
    if (request_.after().empty()) which.add_hosts(request_.hosts());
    which.set_selector(request_.selector());
    call_->parts.leaders.ask_all(survey,
                                 std::bind_front(&Enrolment::take_survey, shared_from_this()));
  }

 private:
  void take_survey(const std::vector<Answer>& answers) {
    for (const Answer& answer : answers) {
      if (!answer.has_receipt()) continue;
      if (const auto page = parse_object(answer.receipt().page())) return repeat(*page);
    }
    const auto away = std::ranges::find_if(answers, is_unavailable);
    if (away != answers.end()) return void(call_->failed(*away));
    if (!answers.empty()) {
      keeper_ = answers[std::hash<std::string>{}(receipt_) % answers.size()].cell();
    }
    find_hosts();
  }

  // The first answer stands, but for the creations that had none. Each has its own receipt.
  void repeat(const json::object& page) {
    items_ = page.at("items").as_array();
    if (page.contains("next")) next_ = page.at("next").as_string();
    if (const json::value* unsure = page.if_contains("unsure")) {
      for (const json::value& one : unsure->as_array()) create(one.as_object());
    }
    respond_if_done();
  }

  void find_hosts() {
    if (request_.hosts() == "all") return list_hosts("");
    Question question;
    question.set_host(request_.hosts());
    question.set_is_provisional(true);
    call_->parts.leaders.find(question, [this, self = shared_from_this()](const Answer& found) {
      if (call_->failed(found)) return;
      found.hosts().empty() ? list_hosts(request_.hosts()) : list_named_host(found.cell());
    });
  }

  Question page_of_hosts() const {
    Question question;
    Question::List& list = *question.mutable_hosts();
    list.set_after(request_.after());
    list.set_limit(kHostsOfAPage + 1);
    list.set_readiness(request_.dry_run());
    list.set_selector(request_.selector());
    return question;
  }

  void list_hosts(const std::string& rack) {
    Question question = page_of_hosts();
    question.mutable_hosts()->set_rack(rack);
    call_->parts.leaders.ask_all(question,
                                 std::bind_front(&Enrolment::take_hosts, shared_from_this()));
  }

  void list_named_host(const std::string& cell) {
    names_a_host_ = true;
    Question question = page_of_hosts();
    question.set_cell(cell);
    question.mutable_hosts()->set_host(request_.hosts());
    call_->parts.leaders.ask_each({question},
                                  std::bind_front(&Enrolment::take_hosts, shared_from_this()));
  }

  void take_hosts(const std::vector<Answer>& answers) {
    if (call_->failed(answers)) return;
    std::map<std::string, const api::Host*> hosts;
    for (const Answer& answer : answers) {
      for (const api::Host& host : answer.hosts()) hosts.emplace(host.id(), &host);
    }
    // Nothing is known of these, not even whether the selector takes them.
    for (const Answer& answer : answers) {
      for (const std::string& id : answer.undecided_hosts()) {
        if (id > request_.after()) hosts.emplace(id, nullptr);
      }
    }
    if (hosts.empty() && names_a_host_ && request_.hosts() > request_.after()) {
      return call_->refuse(422, request_.hosts() + " does not match " + request_.selector());
    }
    if (hosts.empty() && request_.after().empty()) return call_->refuse(422, "no host matches");
    size_t seen = 0;
    for (const auto& [id, host] : hosts) {
      host != nullptr ? enrol_on(*host)
                      : add_error(id, "has never been heard, so its labels are not known");
      ++seen;
      const bool has_made_enough = !request_.dry_run() && items_.size() >= kDomainsOfAPage;
      if (seen < hosts.size() && (seen == kHostsOfAPage || has_made_enough)) {
        next_ = id;
        break;
      }
    }
    respond_if_done();
  }

  void add_error(const std::string& host, const std::string& why) {
    items_.push_back({{"host", host}, {"error", host + " " + why}});
  }

  void enrol_on(const api::Host& host) {
    // What it last listed may be out of date.
    if (!host.reachable()) return add_error(host.id(), "is unreachable");
    if (host.unknown_domains().empty() && !host.blocker().empty()) {
      add_error(host.id(), host.blocker());
    } else if (!host.domains_in_doubt().empty()) {
      add_error(host.id(), "may run more domains: " + host.domains_in_doubt());
    }
    for (const api::Host::Domain& domain : host.unknown_domains()) {
      const std::string& pattern = request_.domains();
      if (!pattern.empty() && ::fnmatch(pattern.c_str(), domain.name().c_str(), 0) != 0) continue;
      items_.push_back({{"host", host.id()}, {"domain", domain.name()}});
      if (request_.dry_run() && host.has_readiness()) {
        foretell(host.readiness(), domain.name(), items_.back().as_object());
      } else if (!is_valid_name(wire::guest_name_for(domain.name()))) {
        items_.back().as_object()["error"] = wire::kRuleForDomainNames;
      } else if (!request_.dry_run()) {
        create({{"row", items_.size() - 1},
                {"cell", host.cell()},
                {"memory_mib", domain.memory_mib()}});
      }
    }
  }

  void foretell(const api::Readiness& readiness, const std::string& domain,
                json::object& item) const {
    using api::Finding;
    json::array warnings;
    item["checked"] = true;
    for (const Finding& one : readiness.findings()) {
      if (one.reason() == Finding::host_unreachable) item["error"] = "its host is not in service";
      if (one.vm() != domain) continue;
      if (one.reason() == Finding::not_checked) {
        item["checked"] = false;
      } else if (one.reason() == Finding::enrolment_refused) {
        item["error"] = one.detail();
      } else if (one.reason() == Finding::disk_owners) {
        if (!request_.owners_stay()) item["error"] = one.detail();
      } else if (one.reason() == Finding::enrolment_failed) {
        warnings.emplace_back("its last enrolment failed: " + one.detail());
      } else if (one.blocks()) {
        warnings.emplace_back("it could not move: " + one.detail());
      }
    }
    if (!warnings.empty()) item["warnings"] = std::move(warnings);
  }

  void create(const json::object& creation) {
    const auto row = creation.at("row").to_number<size_t>();
    api::VmRequest vm;
    vm.set_id(wire::guest_name_for(items_.at(row).at("domain").as_string().c_str()));
    vm.set_host(items_.at(row).at("host").as_string().c_str());
    vm.set_memory_mib(creation.at("memory_mib").to_number<uint32_t>());
    *vm.mutable_labels() = request_.labels();
    vm.set_anti_affinity(request_.anti_affinity());
    vm.mutable_machine();
    vm.set_workload(wire::running_domain_workload(request_.owners_stay()));
    ++awaited_;
    has_acted_ = true;
    create_in_cell(call_, std::move(vm), creation.at("cell").as_string().c_str(),
                   [this, self = shared_from_this(), row, creation](const Answer& made) {
                     json::object& item = items_[row].as_object();
                     item.erase("error");
                     if (made.has_error()) item["error"] = made.error().message();
                     if (!made.vms().empty()) item["vm"] = to_json(made.vms(0));
                     if (is_unavailable(made)) unsure_.push_back(creation);
                     --awaited_;
                     respond_if_done();
                   });
  }

  void respond_if_done() {
    if (awaited_ > 0) return;
    // A page that is nothing but refusals of hosts or names has not been carried out.
    const bool is_kept = !receipt_.empty() && !keeper_.empty() && (has_acted_ || items_.empty());
    json::object page{{"items", std::move(items_)}};
    if (!next_.empty()) page["next"] = next_;
    if (!is_kept) return call_->respond(200, page);
    json::object kept = page;
    if (!unsure_.empty()) kept["unsure"] = std::move(unsure_);
    // The guests have been made, so the answer is true even if it can't be kept.
    Question keep;
    keep.set_receipt(receipt_);
    keep.set_keep_page(json::serialize(kept));
    call_->expect(200, keep);
    call_->parts.leaders.ask(keeper_, keep, [call = call_, page](const Answer& answer) {
      call->is_audit_stored = answer.is_audit_stored();
      call->respond(200, page);
    });
  }

  const CallPtr call_;
  const api::EnrolRequest request_;
  const std::string receipt_;  // empty if the request has no key, or is a dry run
  bool names_a_host_ = false;
  json::array items_;
  json::array unsure_;  // the creations that got no answer
  bool has_acted_ = false;
  size_t awaited_ = 0;
  std::string next_;
  std::string keeper_;  // the cell that keeps the answer for a repeat; none if this is one
};

}  // namespace

void enrol_domains(const CallPtr& call) {
  if (!call->may_change()) return;
  auto request = parse_enrol_request(call->request.body);
  if (!request) return call->refuse(400, request.error());
  std::make_shared<Enrolment>(call, std::move(*request))->start();
}

}  // namespace ferry::controller
