#include "programs/controller/cells/paging.h"

#include <algorithm>
#include <string_view>

namespace ferry::controller {
namespace {

constexpr uint64_t kEverything = UINT32_MAX;

}  // namespace

std::string end_of_page(const std::vector<Answer>& answers, size_t size) {
  std::vector<std::string_view> names;
  for (const Answer& answer : answers) {
    names.insert(names.end(), answer.names().begin(), answer.names().end());
  }
  if (size == 0 || names.size() <= size) return "";
  std::ranges::nth_element(names, names.begin() + size - 1);
  return std::string(names[size - 1]);
}

void ask_for_page(Leaders& leaders, Question question, ListIn list_in, OnPage on_page) {
  const uint64_t limit = (question.*list_in)()->limit();
  std::vector<Question> questions = leaders.for_each_cell(question);
  if (limit >= kEverything || questions.size() < 2) {
    return leaders.ask_each(std::move(questions), [on_page](auto all) { on_page(all, ""); });
  }

  for (Question& one : questions) (one.*list_in)()->set_names_only(true);
  leaders.ask_each(std::move(questions), [=, &leaders](std::vector<Answer> named) {
    const std::string through = end_of_page(named, limit - 1);
    std::vector<Question> again;
    std::vector<Answer> failures;  // kept, so that a missing leader is not waited for twice
    for (Answer& answer : named) {
      if (answer.has_error()) {
        failures.push_back(std::move(answer));
        continue;
      }
      again.emplace_back(question).set_cell(answer.cell());
      (again.back().*list_in)()->set_through(through);
    }
    leaders.ask_each(std::move(again), [=](std::vector<Answer> answers) {
      answers.insert(answers.end(), failures.begin(), failures.end());
      on_page(answers, through);
    });
  });
}

}  // namespace ferry::controller
