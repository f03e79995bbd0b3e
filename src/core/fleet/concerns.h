// What "needs attention" lists. The API, the CLI, the dashboard and the alerts all show this one
// list, so that none of them can stay quiet about something that another knows.
#pragma once

#include <string_view>

#include "core/fleet/api.pb.h"

namespace ferry::fleet {

struct ConcernWords {
  std::string_view title;  // also the name of its section in docs/guides/runbook.md
  std::string_view advice;
  std::string_view subjects;  // what they are, such as "hosts", "vms" or "jobs"
  bool urgent;                // worth waking somebody for
};

ConcernWords words_for(api::Concern::Kind kind);

void add_concern(api::CellStatus& status, api::Concern::Kind kind, std::string_view subject,
                 std::string_view detail = "");
// Joins the concerns of several cells, with the urgent ones first.
void merge_concerns(api::CellStatus& into, const api::CellStatus& from);

}  // namespace ferry::fleet
