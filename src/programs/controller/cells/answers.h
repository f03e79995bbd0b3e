#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "core/fleet/cell.h"
#include "programs/controller/controller.pb.h"

namespace ferry::controller {

using OnAnswer = std::function<void(Answer)>;

// Answers a question that changes nothing in the cell.
Answer look_up(const fleet::Cell& cell, const Question& question);
// See pages.h.
Answer sample_names(const fleet::Cell& cell, Question question);

Answer to_answer(api::Reply reply);

Answer unavailable(const std::string& why);

// Whether the cell was unable to answer, so that asking again may help.
bool is_unavailable(const Answer& answer);
bool is_overtaken(const Answer& answer);  // see fleet/jobs/fence.h

// Whether it has a host, a guest or a migration.
bool has_subject(const Answer& answer);

// Takes every cell's answer about a guest that none of them has. The result has an error if the
// guest may exist all the same.
Answer doubt_about_absence(const std::vector<Answer>& answers);
// Takes the cells' answers about one host, guest or migration. Gives the first that has it. If none
// has, gives an error if any cell failed or is in doubt, and otherwise an empty answer.
Answer finding_in(std::vector<Answer> answers);
// The hosts that may have guests or moves which these lists lack.
std::vector<std::string> unheard_hosts_in(const std::vector<Answer>& answers);

// A lost guest is in two cells if its dead host has left the cell of a host that keeps its memory.
// These are its entries other than the one to show.
std::set<const api::Vm*> lesser_twins_in(const std::vector<Answer>& answers);

std::vector<api::Job> job_parts_in(const std::vector<Answer>& answers);

}  // namespace ferry::controller
