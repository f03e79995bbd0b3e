#pragma once

#include <string>
#include <vector>

#include "core/fleet/model/model.h"
#include "core/fleet/observe/door.h"

namespace ferry::fleet {

inline bool is_sound(const wire::VmSpec& spec) {
  return is_valid_name(spec.vm()) && is_valid_name(wire::name_of(spec)) &&
         spec.ByteSizeLong() <= kLongestSpec;
}

// The only writer of what is observed. It reads no status and draws no conclusion: it notes what it
// is told, and marks what must be judged again. The work follows the size of the input, not of the
// cell, except in tick(), which looks at each host's silence.
class Observer {
 public:
  explicit Observer(Model& model) : model_(model) {}

  // observer.cc
  void load(const std::vector<records::Record>& records);
  void list_hosts(const std::vector<ListedHost>& hosts);
  void connected(const Host& host);
  void disconnected(const Host& host);
  // Whether the host has obeyed a later leader, or another one in this term.
  bool is_superseded_in(const wire::Report& report) const;
  bool may_be_a_clone(const wire::Report& report) const;  // see Cell
  // A report that is believed is exchanged for the host's previous one.
  void report(wire::Report& report);
  void probed(const Probe& probe, Power power);
  void declare_dead(const Host& host);
  void lift_quarantine(const Host& host);
  // Whether a host's word of a change of labels is sound.
  bool is_dated(const wire::Labels& labels, double at) const;
  static bool knows_labels(const Vm& vm);  // after a restore, its host may have newer ones
  static uint64_t generation_of_outdated_labels(const Vm& vm);  // 0 if they are not
  // This leader has seen it, so it can have gone nowhere unnoticed.
  static bool has_followed(const Vm& vm);
  void relabel(const Vm& vm, const wire::Labels& labels);
  // Notes the silences, asks for probes, and measures the links.
  void tick();

  // Notes what this leader is about to order, so that the hosts' reports of it are believed.
  const Vm& expect_guest(const wire::VmSpec& spec, const Host& host);
  // For one that has shut down, and has no image or move left.
  void expect_again(const Vm& vm, const wire::VmSpec& spec, const Host& host);
  const Migration& expect_migration(const wire::MigrationSpec& spec);

  // observer_claims.cc
  static bool believes(const Host& host, const Vm& vm);
  // An operator says that this host's claim is the true one. Returns false if it makes none.
  bool settle(const Vm& vm, const Host& host);
  // Two hosts say that a leader had proof of this loss on that host.
  void recall_loss(const Host& host, const wire::Past::End& end);
  // Call it before the guest is erased.
  void forget(const Vm& vm);

 private:
  template <typename Entity>
  static auto& observed(const Entity& entity) {
    return entity.observed.value_;
  }

  // observer.cc
  const Host& host_named(const std::string& name);  // a placeholder, if it is new
  const Vm& add_vm(const wire::VmSpec& spec, Place place);
  const Migration& add_migration(const wire::MigrationSpec& spec, bool has_guest);
  bool would_believe(const Host& host, const wire::Report& report) const;
  void note_boot(const Host& host, const wire::Report& report);
  void note_death(const Host& host, Liveness death);
  void touch_guests_in_doubt();
  void touch_with_guests(const Host& host);
  void note_resync();
  void measure_links();

  // observer_claims.cc
  static bool is_party(const Host& host, const Vm& vm);
  void replace_report(const Host& host, wire::Report& other, bool is_first);
  std::vector<int> list_images(const Host& host, const wire::Report& before, bool is_first);
  const Vm* introduce(const Host& host, const wire::VmSpec& spec);
  bool refuse(const Host& host, const wire::VmSpec& vm);  // always false
  void absorb_image(const Host& host, int index);
  static void put(const Vm& vm, Place place);
  void note_started(const Vm& vm, Place place);
  void note_death(const Vm& vm, const Host& host, uint64_t generation);
  static bool was_settled(const Vm& vm, const Host& loser);
  bool has_granted_place(const Vm& vm) const;
  void relearn_labels(const Vm& vm);
  void relearn_start(const Vm& vm, const wire::VmSpec& started);
  void set_labels(const Vm& vm, const wire::Labels& labels);
  void note_claims(const Vm& vm);
  void absorb(const Host& host, const wire::Outcome& outcome);
  const Vm* introduce_dead(const Host& host, const wire::Past::End& end);
  void absorb_orphan(const Host& host, const wire::MigrationReport& side);
  void recall_death(const Host& host, const wire::Past::End& end);
  void absorb(const Host& host, const wire::Past::End& end);

  // observer_moves.cc
  const Migration* find_migration(const Host& host, std::string_view id) const;
  bool admit(const Host& host, const wire::MigrationSpec& spec, wire::Role role, bool has_started);
  const Migration* adopt(const Host& host, const wire::MigrationSpec& spec);
  void note_departure(const Migration& migration);
  void note_arrival(const Migration& migration, bool is_whole);
  void absorb(const Host& host, const wire::MigrationReport& report);
  void note_last_trace(const Host& host, const wire::Outcome& outcome, bool is_first);
  void revive(const Host& host, const wire::MigrationReport& side);
  void revive_moves(const Host& host, const Vm& vm);
  static bool has_all_arrived(const Migration& migration);
  void note_second_run(const Host& host, const wire::MigrationSpec& spec);
  void absorb_end(const Host& host, const wire::Outcome& outcome);
  void note_figures(const Migration& migration, const wire::MigrationReport& report);

  Model& model_;
};

}  // namespace ferry::fleet
