// Fetches one page of a list that is spread over the cells. Any cell might hold the whole page, and
// asking each for a full page would be costly. So the cells are first asked only for names, which
// show where the page ends.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "programs/controller/cells/leaders.h"

namespace ferry::controller {

using ListIn = Question::List* (Question::*)();

// If `through` is not empty, the answers stop at that name, and the list may go on after it. They
// are complete up to that name even if the cells have changed meanwhile, but may not fill the page.
using OnPage = std::function<void(const std::vector<Answer>&, const std::string& through)>;

// Set the question's limit to one more than the page holds, which shows whether a next page exists.
void ask_for_page(Leaders& leaders, Question question, ListIn list_in, OnPage on_page);

// The last of the first `size` names; empty if no more follow.
std::string end_of_page(const std::vector<Answer>& answers, size_t size);

}  // namespace ferry::controller
