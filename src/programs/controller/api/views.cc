#include <algorithm>
#include <sstream>

#include "base/clock.h"
#include "core/fleet/concerns.h"
#include "programs/controller/api/handlers.h"
#include "programs/controller/cells/paging.h"

namespace ferry::controller {
namespace {

constexpr size_t kLongestTimeline = 1000;

template <typename Item>
using ItemsOf = const google::protobuf::RepeatedPtrField<Item>& (Answer::*)() const;

void add_counts(json::object& sums, const google::protobuf::Map<std::string, uint32_t>& counts) {
  for (const auto& [state, count] : counts) {
    sums.emplace(state, 0).first->value().as_int64() += count;
  }
}

json::object cell_summary(const Answer& answer, const Leadership& leadership) {
  const api::CellStatus& status = answer.status();
  json::object cell{{"id", answer.cell()}, {"available", status.ready()}};
  const auto leader = leadership.cells.find(CellId(answer.cell()));
  if (!answer.has_status() || leader == leadership.cells.end()) return cell;
  if (!leader->second.controller.empty()) cell["leader"] = leader->second.controller;
  cell["term"] = status.term();
  cell["hosts"] = status.hosts().contains("total") ? status.hosts().at("total") : 0;
  return cell;
}

json::array concerns_of(const std::vector<Answer>& answers) {
  api::CellStatus whole;
  for (const Answer& answer : answers) fleet::merge_concerns(whole, answer.status());
  json::array concerns;
  for (const api::Concern& concern : whole.concerns()) {
    const fleet::ConcernWords words = fleet::words_for(concern.kind());
    json::object entry = to_json(concern);
    entry["title"] = words.title;
    entry["advice"] = words.advice;
    entry["subjects_are"] = words.subjects;
    entry["urgent"] = words.urgent;
    concerns.push_back(std::move(entry));
  }
  return concerns;
}

template <typename Item>
void respond_with_page(Call& call, const std::vector<Answer>& answers, const std::string& through,
                       ItemsOf<Item> items_of) {
  if (!call.flag("partial") && call.failed(answers)) return;
  std::vector<const Item*> items;
  json::array unavailable_cells;
  for (const Answer& answer : answers) {
    if (answer.has_error()) {
      if (answer.cell().empty() && call.failed(answer)) return;
      unavailable_cells.emplace_back(answer.cell());
    }
    for (const Item& item : (answer.*items_of)()) {
      if (through.empty() || item.id() <= through) items.push_back(&item);
    }
  }
  std::ranges::stable_sort(items, {}, &Item::id);
  size_t count = std::min(items.size(), call.limit());
  // The next page begins after a name, so guests that share one must share a page.
  while (count < items.size() && items[count]->id() == items[count - 1]->id()) ++count;

  json::object page;
  json::array& listed = page["items"].emplace_array();
  for (size_t index = 0; index < count; ++index) listed.push_back(to_json(*items[index]));
  if (!through.empty()) page["next"] = through;
  if (items.size() > call.limit()) page["next"] = items[count - 1]->id();
  if (!unavailable_cells.empty()) page["unavailable_cells"] = std::move(unavailable_cells);
  call.respond(200, page);
}

template <typename Item>
void list(const CallPtr& call, ListIn kind, ItemsOf<Item> items_of) {
  Question question;
  Question::List& list = *(question.*kind)();
  list.set_after(call->parameter("after"));
  list.set_limit(call->limit() + 1);  // one more shows whether there is a next page
  for (const std::string& state : states_asked_for(*call)) list.add_states(state);
  list.set_active(call->flag("active"));
  list.set_host(call->parameter("host"));
  list.set_rack(call->parameter("rack"));
  list.set_job(call->parameter("job"));
  list.set_vm(call->parameter("vm"));
  list.set_selector(call->parameter("selector"));

  const auto respond = [call, items_of](const std::vector<Answer>& answers,
                                        const std::string& through) {
    respond_with_page(*call, answers, through, items_of);
  };
  const std::string cell = call->parameter("cell");
  if (cell.empty()) return ask_for_page(call->parts.leaders, question, kind, respond);
  const auto leadership = call->parts.services.election.leadership();
  if (leadership->store_reachable(now()) && !leadership->cells.contains(CellId(cell))) {
    return call->refuse(404, "there is no cell " + cell);
  }
  question.set_cell(cell);
  call->parts.leaders.ask_each({question},
                               [respond](const auto& answers) { respond(answers, ""); });
}

template <typename Item>
void show(const CallPtr& call, const Question& question, const std::string& noun,
          ItemsOf<Item> items_of, std::function<void(json::object&)> add = nullptr) {
  call->parts.leaders.find(question, [=](const Answer& answer) {
    if (call->failed(answer) || call->is_ambiguous(answer.vms())) return;
    const auto& found = (answer.*items_of)();
    if (found.empty()) return call->refuse(404, "there is no " + noun + " " + call->id);
    json::object body = to_json(found[0]);
    if (add) add(body);
    call->respond(200, body);
  });
}

}  // namespace

std::vector<std::string> states_asked_for(const Call& call) {
  std::istringstream given(call.parameter("state"));
  std::vector<std::string> states;
  for (std::string state; std::getline(given, state, ',');) states.push_back(state);
  return states;
}

void show_status(const CallPtr& call) {
  Question question;
  question.mutable_status();
  call->parts.leaders.ask_all(question, [call](const std::vector<Answer>& answers) {
    const auto leadership = call->parts.services.election.leadership();
    json::array cells;
    json::object hosts{{"total", 0}};
    json::object vms = hosts;
    json::object migrations = hosts;
    for (const Answer& answer : answers) {
      if (!answer.cell().empty()) cells.push_back(cell_summary(answer, *leadership));
      add_counts(hosts, answer.status().hosts());
      add_counts(vms, answer.status().vms());
      add_counts(migrations, answer.status().migrations());
    }
    const auto& controllers = leadership->controllers;
    call->respond(200, {{"controller", call->parts.services.name},
                        {"role", name_of(call->user.role)},
                        {"time", unix_seconds()},
                        {"store_reachable", leadership->store_reachable(now())},
                        {"controllers", json::array(controllers.begin(), controllers.end())},
                        {"cells", cells},
                        {"hosts", hosts},
                        {"vms", vms},
                        {"migrations", migrations},
                        {"concerns", concerns_of(answers)}});
  });
}

void list_hosts(const CallPtr& call) {
  list<api::Host>(call, &Question::mutable_hosts, &Answer::hosts);
}

void list_vms(const CallPtr& call) { list<api::Vm>(call, &Question::mutable_vms, &Answer::vms); }

void list_migrations(const CallPtr& call) {
  list<api::Migration>(call, &Question::mutable_migrations, &Answer::migrations);
}

void show_host(const CallPtr& call) {
  Question question;
  question.set_host(call->id);
  show<api::Host>(call, question, "host", &Answer::hosts);
}

void show_vm(const CallPtr& call) {
  Question question;
  question.set_vm(call->id);
  show<api::Vm>(call, question, "guest", &Answer::vms);
}

void show_migration(const CallPtr& call) {
  Question question;
  question.set_migration(call->id);
  show<api::Migration>(
      call, question, "migration", &Answer::migrations, [call](json::object& body) {
        const auto is_about_it = [&](const api::Event& event) {
          return event.migration() == call->id;
        };
        body["timeline"] =
            to_json_array(call->parts.services.events.newest(kLongestTimeline, is_about_it).events);
      });
}

}  // namespace ferry::controller
