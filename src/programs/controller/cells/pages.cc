#include "programs/controller/cells/pages.h"

#include <algorithm>

#include "programs/controller/cells/answers.h"

namespace ferry::controller {
namespace {

constexpr size_t kNamesForEachSample = 8;
// Some items leave a list between the two rounds, so the page's end leaves room for a few more.
constexpr size_t kItemsForEachSpare = 8;
constexpr size_t kLeastCells = 4;
constexpr size_t kShortestPage = 8 * kNamesForEachSample;

}  // namespace

Question::List& page_in(Question& question) {
  if (question.has_hosts()) return *question.mutable_hosts();
  if (question.has_vms()) return *question.mutable_vms();
  return question.has_migrations() ? *question.mutable_migrations() : *question.mutable_waiting();
}

bool is_worth_sampling(const Question::List& page, size_t cells) {
  const bool is_narrow = !page.host().empty() || !page.rack().empty() || !page.vm().empty();
  const bool wants_all = page.limit() >= UINT32_MAX;
  return cells >= kLeastCells && page.limit() >= kShortestPage && !is_narrow && !wants_all;
}

Answer sample_of(std::vector<std::string> names) {
  if (!std::ranges::is_sorted(names)) std::ranges::sort(names);
  Answer answer;
  for (size_t count = kNamesForEachSample; count <= names.size(); count += kNamesForEachSample) {
    answer.add_sampled_names(std::move(names[count - 1]));
  }
  return answer;
}

size_t names_to_sample(const Question::List& page) {
  const size_t wanted = page.limit() + page.limit() / kItemsForEachSpare;
  return (wanted / kNamesForEachSample + 1) * kNamesForEachSample;
}

std::string end_of_page(const std::vector<Answer>& samples, const Question::List& page) {
  std::vector<std::string_view> names;
  for (const Answer& sample : samples) {
    names.insert(names.end(), sample.sampled_names().begin(), sample.sampled_names().end());
  }
  const auto needed = static_cast<ptrdiff_t>(names_to_sample(page) / kNamesForEachSample);
  if (std::ssize(names) < needed) return "";
  const auto last = names.begin() + needed - 1;
  std::ranges::nth_element(names, last);
  return std::string(*last);
}

// An item beyond `up_to` is not on this page, so it must not be counted.
bool is_page_full(const std::vector<Answer>& answers, const Question::List& page) {
  if (page.up_to().empty()) return true;
  size_t items = 0;
  const auto count = [&](const auto& listed, auto name_of) {
    const auto is_within = [&](const std::string& name) { return name <= page.up_to(); };
    items += std::ranges::count_if(listed, is_within, name_of);
  };
  for (const Answer& answer : answers) {
    count(answer.hosts(), &api::Host::id);
    count(answer.vms(), &api::Vm::id);
    count(answer.migrations(), &api::Migration::id);
    for (const api::Job& job : answer.jobs()) count(job.waiting(), &api::Waiting::vm);
  }
  return items >= page.limit() + lesser_twins_in(answers).size();
}

}  // namespace ferry::controller
