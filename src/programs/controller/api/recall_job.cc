#include "core/fleet/records.pb.h"
#include "io/store/keys.h"
#include "programs/controller/api/handlers.h"

namespace ferry::controller {
namespace {

Result<std::vector<api::Job>> read_parts(store::Client& store, const std::set<CellId>& cells,
                                         const std::string& job) {
  std::vector<api::Job> parts;
  for (const CellId& cell : cells) {
    const auto found =
        store.commit(store::Transaction().read({store::keys::records(cell) + "job/" + job}));
    if (!found) return fail(found.error());
    records::Record record;
    if (!found->entries.empty() && record.ParseFromString(found->entries[0].value)) {
      parts.push_back(record.job().view());
    }
  }
  return parts;
}

}  // namespace

void recall_job(const CallPtr& call, const std::string& job, const std::vector<Answer>& answers,
                std::function<void(const std::vector<api::Job>&)> on_parts) {
  const auto leadership = call->parts.services.election.leadership();
  std::set<CellId> cells = leadership->former_cells;
  // One may have come back since the question was put.
  for (const auto& [cell, leader] : leadership->cells) cells.insert(cell);
  for (const Answer& answer : answers) cells.erase(CellId(answer.cell()));
  if (cells.empty()) return on_parts({});
  call->parts.store_loop.post([call, job, cells, on_parts = std::move(on_parts)] {
    call->parts.loop.post(
        [call, on_parts, parts = read_parts(call->parts.services.store, cells, job)] {
          parts ? on_parts(*parts) : call->refuse(503, parts.error());
        });
  });
}

}  // namespace ferry::controller
