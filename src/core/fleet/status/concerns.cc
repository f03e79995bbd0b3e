#include "core/fleet/status/concerns.h"

#include <algorithm>

namespace ferry::fleet {
namespace {

using api::Concern;

constexpr int kMostSubjects = 20;

// The first to be added gives the title and the detail.
Concern& concern_like(api::CellStatus& status, const Concern& like) {
  for (Concern& concern : *status.mutable_concerns()) {
    if (concern.kind() == like.kind() && concern.place() == like.place()) return concern;
  }
  Concern& added = *status.add_concerns() = like;
  added.clear_subjects();
  added.clear_count();
  return added;
}

// A subject is listed once, although a job is reported by each of its cells.
bool add_subject(Concern& concern, std::string_view subject) {
  if (std::ranges::count(concern.subjects(), subject) > 0) return false;
  if (concern.subjects_size() < kMostSubjects) concern.add_subjects(std::string(subject));
  return true;
}

void keep_later_detail(Concern& concern, std::string_view detail, double date) {
  if (date <= concern.detail_at()) return;
  concern.set_detail(std::string(detail));
  concern.set_detail_at(date);
}

}  // namespace

Concern& add_concern(api::CellStatus& status, Concern::Kind kind, std::string_view subject,
                     std::string_view detail, std::string_view place) {
  Concern like;
  like.set_kind(kind);
  like.set_detail(std::string(detail));
  like.set_place(std::string(place));
  Concern& concern = concern_like(status, like);
  if (add_subject(concern, subject)) concern.set_count(concern.count() + 1);
  return concern;
}

void add_dated_concern(api::CellStatus& status, Concern::Kind kind, std::string_view subject,
                       std::string_view detail, double date) {
  keep_later_detail(add_concern(status, kind, subject, detail), detail, date);
}

void merge_concerns(api::CellStatus& into, const api::CellStatus& from) {
  for (const Concern& part : from.concerns()) {
    Concern& whole = concern_like(into, part);
    keep_later_detail(whole, part.detail(), part.detail_at());
    uint32_t fresh = part.count();
    for (const std::string& subject : part.subjects()) fresh -= !add_subject(whole, subject);
    whole.set_count(whole.count() + fresh);
  }
}

}  // namespace ferry::fleet
