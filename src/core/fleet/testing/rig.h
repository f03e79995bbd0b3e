#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>

#include "core/fleet/cell.h"
#include "core/fleet/testing/model_hosts.h"

namespace ferry::fleet::testing {

using Store = std::map<std::string, records::Record>;

// The stored record of the guest of that name, or null.
records::Vm* record_of(Store& store, const std::string& name);

// A Cell, a store and model hosts under made-up time. Reports and orders take a few steps to
// arrive.
class Rig {
 public:
  static constexpr Duration kStep = 50ms;

  // Hosts are named r0h0, r0h1, ...
  Rig(int racks, int hosts_per_rack, uint32_t host_mib, Settings settings = {}, uint64_t seed = 1);

  void elect();  // a new leader, which reads `store`
  void depose() { cell.reset(); }
  void step();
  void run(Duration duration);
  bool run_until(const std::function<bool()>& done, Duration limit = 300s);

  api::Reply command(const std::string& text);  // a Command in protobuf's text format
  void create(const std::string& vm, const std::string& host, uint32_t mib,
              const std::string& more = "");
  api::Reply submit(const std::string& request, const std::string& id = "job");
  api::Job finish(const std::string& id = "job");

  Settings& settings() { return settings_; }  // for the next leader
  api::Vm vm(const std::string& name) const { return cell->vm(VmId(name)).value(); }
  api::Host host(const std::string& name) const { return cell->host(HostId(name)).value(); }
  api::Job job(const std::string& id = "job") const { return cell->job(JobId(id)).value(); }
  // Runs until some host has the guest in that state, and returns that host.
  ModelHosts::Host& await(const std::string& vm, wire::GuestReport::State state);

  ModelHosts hosts;
  Store store;
  std::vector<ListedHost> hosts_file;  // for the next leader
  CellId cell_id{"cell"};              // likewise
  bool store_answers = true;
  uint64_t store_id = 1;           // a restore from a backup changes it
  bool hosts_may_lie = false;      // so a term may end without another leader
  bool reboots_safe_hosts = true;  // as an operator would in a rolling job, to patch level "new"
  std::unique_ptr<Cell> cell;
  std::vector<api::Event> events;
  std::vector<UnmovableGuest> unmovable_guests;  // for which the command was to run
  std::function<void()> after_step = [] {};
  Time now{1000s};
  std::mt19937_64 random;

 private:
  struct Link {
    bool up = false;
    std::deque<wire::Report> reports;
    std::deque<wire::Orders> orders;
    std::optional<Time> power_on_at;
  };

  void exchange(const std::string& name, ModelHosts::Host& host);
  void apply(Effects effects);

  Settings settings_;
  uint64_t term_ = 0;
  std::map<std::string, Link> links_;
  std::vector<Write> writes_;
  std::optional<api::Reply> reply_;
};

}  // namespace ferry::fleet::testing
