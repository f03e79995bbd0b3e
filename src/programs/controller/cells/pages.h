// Any one cell might hold the whole of a page of a list. So that each need not build a full page,
// the cells first send a sample of their names, which shows where the page will end.
//
// A sample is only a hint. It waits for no write, and no client sees it. If the answers do not fill
// the page after all, every cell is asked again for a full one.
#pragma once

#include <string>
#include <vector>

#include "programs/controller/controller.pb.h"

namespace ferry::controller {

// The part of a question for hosts, guests, migrations or a job that says which page it wants.
Question::List& page_in(Question& question);

// Whether a round of samples costs less than it saves.
bool is_worth_sampling(const Question::List& page, size_t cells);

// A cell takes so many of the first names that it would list, and sends every few of them.
size_t names_to_sample(const Question::List& page);
Answer sample_of(std::vector<std::string> names);

// A name up to which these cells had more items than the page takes, or "" if they had too few.
std::string end_of_page(const std::vector<Answer>& samples, const Question::List& page);

// Whether no item beyond the page's `up_to` can belong to it.
bool is_page_full(const std::vector<Answer>& answers, const Question::List& page);

}  // namespace ferry::controller
