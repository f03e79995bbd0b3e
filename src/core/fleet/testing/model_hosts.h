#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "wire/reason.h"

namespace ferry::fleet::testing {

// Agents reduced to what control.proto promises of them, for the tests of this folder.
class ModelHosts {
 public:
  struct Image {
    wire::GuestReport guest;
    std::optional<wire::MigrationReport> outbound;
    std::optional<wire::MigrationReport> inbound;
    bool allowed = false;
    wire::Orders::Migrate::Precedence precedence = wire::Orders::Migrate::GOES;  // only noted
    bool ignores_stop = false;  // so it is never handed over
  };

  struct Host {
    wire::Report self;                    // less its guests and migrations
    std::map<std::string, Image> images;  // by name
    wire::Past past;                      // for a test to fill in
    bool tells_past = false;
    bool powered = true;
    bool cut = false;   // from the controller and from other hosts
    bool lags = false;  // its reports are held up, though orders reach it
    bool draining = false;
    bool refuses = false;
    uint64_t slowdown = 1;  // of the pages that it sends or receives
    std::string cut_from;   // a source that it can't reach
    int boots = 0;

    bool online() const { return powered && !cut; }
  };

  Host& add(const std::string& name, const std::string& rack, uint64_t memory_pages);
  Host& operator[](const std::string& name) { return hosts.at(name); }

  void obey(Host& host, const wire::Orders& orders);
  wire::Report report(const Host& host) const;
  void step();  // every migration that can takes one step

  void power_off(Host& host);
  void power_on(Host& host);
  void kill_guest(Host& host, const std::string& vm);

  // Whether it runs somewhere, or still could.
  bool survives(const std::string& vm) const;
  int running_copies(const std::string& vm) const;

  std::map<std::string, Host> hosts;
  std::map<std::string, int> creations;
  uint64_t pages_per_step = 16384;
  bool measures = false;   // sources report their pages and their time, at 50 ms a step
  bool precopies = false;  // all but the last step's pages go before the handover
  std::map<std::string, uint64_t> uplink_slowdowns;  // by rack
  wire::Reason refusal{wire::REFUSED,
                       "the destination refused: no room"};  // as its source tells it
  std::string rejected;        // the name of a guest that every host refuses
  bool lanes_are_cut = false;  // no host reaches another

 private:
  wire::Outcome& conclude(Host& host, const Image& image, wire::Outcome::Result result,
                          std::optional<wire::MigrationReport> side);
  void migrate(Host& host, const wire::Orders::Migrate& order);
  void judge(Host& host, const wire::Orders::Verdict& verdict);
  void end_inbound(Host& host, Image& image);
  void step_inbound(Host& host, Image& image);

  uint64_t serial_ = 0;
};

}  // namespace ferry::fleet::testing
