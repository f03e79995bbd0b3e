#pragma once

#include <array>
#include <map>
#include <memory>
#include <random>
#include <string>

#include "net/controller_link.h"

namespace ferry::bench {

class LightHost;

// What the hosts of one cell share. They all live on its loop.
struct LightCell {
  net::EventLoop& loop;
  std::vector<std::string> controllers;
  Duration transfer_time;  // on average, from handover to the last page
  Duration patch_time;
  std::map<std::string, LightHost*> hosts;
  std::mt19937_64 random{std::random_device{}()};
  // Real hosts shake hands at the same time, each on its own processor.
  std::array<net::EventLoop, 6> link_loops;
  uint64_t migrations_finished = 0;
  uint64_t migrations_in_flight = 0;
};

// A host as its controller sees it. It has an agent's link, and reports as often and as much, but
// its guests are only entries in a table, and a migration is a timer shared with the other end.
class LightHost {
 public:
  LightHost(LightCell& cell, std::unique_ptr<net::Credentials> credentials, wire::Report start);

  // Reboots into the next patch level, if that is safe.
  void patch();

 private:
  struct Migration {
    wire::MigrationReport report;
    bool released = false;  // the source has been told to stop waiting
    Time started;
    Duration length{};
  };

  void boot();
  void obey(const wire::Orders& orders);
  bool is_fresh(const wire::MigrationSpec& spec) const;
  void migrate(const wire::Orders::Migrate& order);
  void hand_over(const std::string& id);
  void advance(Migration& inbound);
  void end(const std::string& id, wire::Outcome::Result result);
  void tick();
  void report_soon();
  void report();

  LightCell& cell_;
  const std::unique_ptr<net::Credentials> credentials_;
  wire::Report state_;  // less the three tables
  std::map<std::string, wire::GuestReport> guests_;
  std::map<std::string, Migration> migrations_;
  std::map<std::string, wire::Outcome> outcomes_;
  bool draining_ = false;
  uint32_t known_to_leader_ = 0;
  bool report_due_ = false;
  int ticks_since_report_ = 0;
  std::unique_ptr<net::ControllerLink> link_;
  net::Timer tick_timer_{cell_.loop};
  net::Timer report_timer_{cell_.loop};
};

}  // namespace ferry::bench
