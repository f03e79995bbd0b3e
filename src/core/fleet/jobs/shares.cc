#include "core/fleet/jobs/shares.h"

#include <algorithm>
#include <cstddef>
#include <numeric>

#include "core/fleet/settings.h"

namespace ferry::fleet {

std::vector<uint32_t> share_out(uint32_t ceiling, const std::vector<uint32_t>& weights) {
  std::vector<uint32_t> shares(weights.size(), ceiling == 0 ? 0 : 1);
  uint64_t spare = ceiling > weights.size() ? ceiling - weights.size() : 0;
  uint64_t weight_left = std::accumulate(weights.begin(), weights.end(), uint64_t{0});
  for (size_t index = 0; index < weights.size(); ++index) {
    const uint64_t extra = weight_left == 0 ? spare : spare * weights[index] / weight_left;
    shares[index] += extra;
    spare -= extra;
    weight_left -= weights[index];
  }
  return shares;
}

api::Rules::Budget as_a_budget(uint32_t ceiling) {
  api::Rules::Budget budget;
  budget.set_name("(--max-in-flight)");  // no rule of the file can have this name
  budget.set_max_moving(ceiling);
  return budget;
}

std::vector<api::Command::SubmitJob> split_job(const api::Command::SubmitJob& whole,
                                               const std::vector<CellShare>& cells) {
  const api::JobRequest& request = whole.request();
  uint32_t max_hosts_down = request.max_hosts_down();
  if (request.kind() == api::JobRequest::rolling && max_hosts_down == 0) {
    uint32_t hosts = 0;
    for (const CellShare& share : cells) hosts += share.hosts;
    max_hosts_down = default_hosts_down(hosts);
  }
  size_t at_once = cells.size();
  for (const uint32_t ceiling : {request.max_in_flight(), max_hosts_down}) {
    if (ceiling != 0) at_once = std::min<size_t>(at_once, ceiling);
  }
  std::vector<uint32_t> weights(at_once);
  for (size_t index = 0; index < cells.size(); ++index) {
    weights[index % at_once] += cells[index].hosts;
  }
  const auto in_flight = share_out(request.max_in_flight(), weights);
  const auto hosts_down = share_out(max_hosts_down, weights);

  std::vector parts(cells.size(), whole);
  for (size_t index = 0; index < cells.size(); ++index) {
    api::Command::SubmitJob& part = parts[index];
    part.set_max_in_flight(in_flight[index % at_once]);
    part.set_max_hosts_down(hosts_down[index % at_once]);
    part.set_takes_turns(at_once < cells.size());
    if (index >= at_once) part.set_after_cell(cells[index - at_once].cell);
    for (const CellShare& share : cells) part.add_cells(share.cell);
  }
  return parts;
}

api::Command::ChangeJob change_for(const std::string& cell, const api::Job& job,
                                   const api::SharedChange& shared) {
  const auto index = static_cast<int>(std::ranges::find(job.cells(), cell) - job.cells().begin());
  const auto own = [&](const auto& shares) { return index < shares.size() ? shares[index] : 0u; };
  const api::JobChange& change = shared.change();
  api::Command::ChangeJob command;
  command.set_job(job.id());
  *command.mutable_change() = change;
  *command.mutable_shared() = shared;
  // A part that is through has work again only if a host is retried, and then waits for the rest.
  command.set_takes_turns((change.max_in_flight() > 0 && own(shared.in_flight()) == 0) ||
                          (change.max_hosts_down() > 0 && own(shared.hosts_down()) == 0));
  command.set_max_in_flight(
      std::max<uint32_t>(own(shared.in_flight()), change.max_in_flight() > 0));
  command.set_max_hosts_down(
      std::max<uint32_t>(own(shared.hosts_down()), change.max_hosts_down() > 0));
  return command;
}

}  // namespace ferry::fleet
