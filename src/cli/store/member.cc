#include "cli/store/member.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "base/clock.h"
#include "base/log.h"
#include "base/units.h"
#include "cli/child.h"
#include "cli/store/disk.h"
#include "cli/store/etcd.h"
#include "cli/store/raft_log.h"
#include "cli/store/restart.h"
#include "cli/store/standing_server.h"

namespace ferry::cli {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kLookForNewStoreEvery = 2s;

uint64_t latest_store(const std::vector<Standing>& standings) {
  uint64_t latest = 0;
  for (const auto& standing : standings) latest = std::max(latest, standing.store());
  return latest;
}

// A member that is part of a working majority.
struct Sponsor {
  Etcd etcd;
  std::vector<Seat> seats;
  uint64_t store;
};

class Member {
 public:
  Member(const StoreSettings& settings, std::string program, Disk disk)
      : settings_(settings), program_(std::move(program)), disk_(std::move(disk)) {}

  // Thread-safe.
  Standing standing(Detail detail) const {
    Standing standing;
    standing.set_name(settings_.self.name);
    standing.set_running(running_);
    standing.set_store(disk_.store());
    {
      const std::lock_guard lock(waiting_mutex_);
      standing.set_waiting_for(waiting_for_);
    }
    if (detail == Detail::kWithLog) {
      if (const auto log = read_raft_log(disk_.etcd_folder())) *standing.mutable_log() = *log;
    }
    return standing;
  }

  // Returns how long to rest before the next one.
  Duration tick() {
    if (etcd_ && !etcd_->running()) stop("etcd exited");
    const auto progress = !etcd_ ? start() : !votes_ ? become_voter() : yield_to_later_store();
    const std::string reason = progress ? "" : progress.error();
    if (reason != waiting_for_ && !progress) log_warning("waiting", {{"reason", reason}});
    const bool is_stuck = !progress && reason == waiting_for_;
    const std::lock_guard lock(waiting_mutex_);
    waiting_for_ = reason;
    return is_stuck ? 4 * kTick : kTick;
  }

 private:
  Result<> start() {
    if (disk_.take_founder_mark()) {
      return launch("founding", founding_flags(settings_.self, disk_.store()));
    }
    const auto standings = ask_for_standings(settings_, Detail::kBrief);
    if (const auto sponsor = find_sponsor(standings)) return rejoin(*sponsor, standings);
    if (auto all = require_everyone(standings); !all) return all;
    return start_without_majority();
  }

  Result<> start_without_majority() {
    const auto standings = ask_for_standings(settings_, Detail::kWithLog);
    if (auto all = require_everyone(standings); !all) return all;
    if (std::ranges::none_of(standings, &Standing::has_log)) {
      if (standings.front().name() != settings_.self.name) {
        return fail("every disk is empty, so " + standings.front().name() + " starts the store");
      }
      if (auto made = disk_.replace(new_store_number(latest_store(standings))); !made) return made;
      return disk_.mark_as_founder();
    }
    const auto chosen = choose_who_restarts(standings);
    if (!chosen) return fail(chosen.error());
    if (!chosen->contains(settings_.self.name)) return fail("the others are forming a majority");
    return launch("restarting", {});
  }

  Result<> rejoin(const Sponsor& sponsor, const std::vector<Standing>& standings) {
    // etcd has room for one learner, so one that has gone away must make way.
    for (const auto& seat : sponsor.seats) {
      if (!seat.is_learner || is_ours(seat)) continue;
      const std::string learner = name_of(seat);
      if (std::ranges::count(standings, learner, &Standing::name) > 0) {
        return fail(learner + " is catching up first");
      }
      if (auto removed = sponsor.etcd.remove(seat); !removed) return removed;
    }
    for (const auto& seat : sponsor.seats) {
      if (!is_ours(seat)) continue;
      if (auto removed = sponsor.etcd.remove(seat); !removed) return removed;
    }
    const auto seats = sponsor.etcd.add_learner(settings_.self.url(kRaftPortOffset));
    if (!seats) return fail(seats.error());
    if (auto emptied = disk_.replace(sponsor.store); !emptied) return emptied;

    std::vector<std::string> cluster;
    for (const auto& seat : *seats) cluster.push_back(name_of(seat) + "=" + seat.raft_url);
    return launch("learning", {fmt::format("--initial-cluster={}", fmt::join(cluster, ",")),
                               "--initial-cluster-state=existing"});
  }

  // etcd answers only after it has written to the store and applied that write itself, so an
  // answer means that it holds everything which was committed before it started.
  Result<> become_voter() {
    const auto status = Etcd(settings_, settings_.self).status();
    if (!status) return yield_to_later_store();
    if (!status->is_learner) {
      votes_ = true;
      log_info("voting", {{"applied_index", status->applied_index}});
      return {};
    }
    const auto sponsor = find_sponsor(ask_for_standings(settings_, Detail::kBrief));
    if (!sponsor || sponsor->store != disk_.store()) return yield_to_later_store();
    const auto seat = std::ranges::find_if(sponsor->seats, [&](auto& any) { return is_ours(any); });
    if (seat == sponsor->seats.end()) return fail("this member's seat was taken away");
    return seat->is_learner ? sponsor->etcd.promote(*seat) : Result<>();
  }

  // After `ferry store recover` on another member, what this one runs is obsolete.
  Result<> yield_to_later_store() {
    if (now() < next_look_) return {};
    const auto standings = ask_for_standings(settings_, Detail::kBrief);
    if (latest_store(standings) > disk_.store()) stop("there is a later store");
    next_look_ = now() + kLookForNewStoreEvery;
    return {};
  }

  std::optional<Sponsor> find_sponsor(const std::vector<Standing>& standings) const {
    const uint64_t store = std::max(latest_store(standings), disk_.store());
    for (const auto& standing : standings) {
      if (!standing.running() || standing.store() != store) continue;
      if (standing.name() == settings_.self.name) continue;
      const Etcd etcd(settings_,
                      *std::ranges::find(settings_.members, standing.name(), &Server::name));
      if (const auto seats = etcd.current_seats()) return Sponsor{etcd, *seats, store};
    }
    return std::nullopt;
  }

  Result<> require_everyone(const std::vector<Standing>& standings) const {
    std::vector<std::string> silent;
    for (const auto& member : settings_.members) {
      if (std::ranges::count(standings, member.name, &Standing::name) == 0) {
        silent.push_back(member.name);
      }
    }
    if (silent.empty()) return {};
    return fail(fmt::format("there is no majority, and the newest disk may be with {}",
                            fmt::join(silent, " or ")));
  }

  Result<> launch(std::string_view event, std::vector<std::string> command) {
    const auto flags = etcd_flags(settings_, disk_.etcd_folder());
    command.insert(command.begin(), program_);
    command.insert(command.end(), flags.begin(), flags.end());
    log_info(event, {{"store", disk_.store()}});
    running_ = true;
    etcd_.emplace(command);
    return {};
  }

  void stop(std::string_view reason) {
    log_warning("stopped", {{"reason", reason}});
    etcd_.reset();
    running_ = votes_ = false;
  }

  bool is_ours(const Seat& seat) const { return name_of(seat) == settings_.self.name; }

  std::string name_of(const Seat& seat) const {
    for (const auto& member : settings_.members) {
      if (member.url(kRaftPortOffset) == seat.raft_url) return member.name;
    }
    return seat.id;
  }

  const StoreSettings& settings_;
  const std::string program_;
  Disk disk_;
  std::optional<Child> etcd_;
  std::atomic<bool> running_ = false;
  bool votes_ = false;
  Time next_look_;
  mutable std::mutex waiting_mutex_;
  std::string waiting_for_;
};

}  // namespace

uint64_t new_store_number(uint64_t highest_known) {
  return std::max<uint64_t>(highest_known + 1, unix_time() / 1ms);
}

Result<> run_store_member(const StoreSettings& settings, const std::atomic<bool>& stop) {
  const auto program = find_program("etcd", "etcd-server");
  if (!program) return fail(program.error());
  auto disk = Disk::open(settings.data_dir);
  if (!disk) return fail(disk.error());
  auto listener = StandingServer::listen(settings.self);
  if (!listener) return fail(listener.error());

  Member member(settings, *program, std::move(*disk));
  const StandingServer server(std::move(*listener), settings.tls_dir,
                              [&](Detail detail) { return member.standing(detail); });
  log_info("up", {{"member", settings.self.name}});
  while (!stop) std::this_thread::sleep_for(member.tick());
  return {};
}

}  // namespace ferry::cli
