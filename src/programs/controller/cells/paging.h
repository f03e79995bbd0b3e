// One page of a list that is spread over the cells. Any cell could hold all of it, so to ask each
// for a page would cost a page for each cell. They are first asked for names, to see where it ends.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "programs/controller/cells/leaders.h"

namespace ferry::controller {

using ListIn = Question::List* (Question::*)();

// Unless `through` is empty, the answers stop at that name, and the list may go on after it. They
// are whole up to there even if the cells have changed meanwhile, but may then not fill the page.
using OnPage = std::function<void(const std::vector<Answer>&, const std::string& through)>;

// The question's limit is one more than the page holds.
void ask_for_page(Leaders& leaders, Question question, ListIn list_in, OnPage on_page);

// The last of the first `size` names; empty if no more follow.
std::string end_of_page(const std::vector<Answer>& answers, size_t size);

}  // namespace ferry::controller
