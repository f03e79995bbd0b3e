#pragma once

#include <string>
#include <vector>

#include "core/fleet/model.h"

namespace ferry::fleet {

inline bool is_sound(const wire::VmSpec& spec) {
  return is_valid_name(spec.vm()) && is_valid_name(wire::name_of(spec));
}

// The only writer of what is observed. It draws no conclusion: it notes what it is told, and marks
// what must be judged again. The work follows the size of the input, not of the cell, except in
// tick(), which looks at each host's silence.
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
  // A report that is believed is exchanged for the host's previous one.
  void report(wire::Report& report);
  void probed(const Probe& probe, Power power);
  void declare_dead(const Host& host);
  void lift_quarantine(const Host& host);
  // Notes the silences, asks for probes, and measures the links.
  void tick();

  // Notes what this leader is about to order, so that the hosts' reports of it are believed.
  const Vm& expect_guest(const wire::VmSpec& spec, const Host& host);
  const Migration& expect_migration(const wire::MigrationSpec& spec);
  void expect_deletion(const Vm& vm);  // observer_claims.cc

 private:
  template <typename Entity>
  static auto& observed(const Entity& entity) {
    return entity.observed.value_;
  }

  // observer.cc
  const Host& host_named(const std::string& name);  // a placeholder, if it is new
  const Vm& add_vm(const wire::VmSpec& spec, Place place);
  const Migration& add_migration(const wire::MigrationSpec& spec, bool has_guest);
  void note_boot(const Host& host, const wire::Report& report);
  void note_death(const Host& host, Liveness death);
  void touch_with_guests(const Host& host);
  void note_resync();
  void measure_links();

  // observer_claims.cc
  void note_inherited(const Host& host, const wire::Report& report);
  void replace_report(const Host& host, wire::Report& other);
  std::vector<int> list_images(const Host& host, const wire::Report& before);
  const Migration* find_migration(const Host& host, std::string_view id) const;
  bool may_dispute(const Host& host, const Vm& vm) const;
  bool take_over(const Host& host, const Vm& vm, const wire::GuestReport& image);
  bool is_party(const Host& host, const Vm& vm) const;
  bool admit(const Host& host, const Vm& vm);
  bool admit_unknown(const Host& host, const wire::VmSpec& vm);
  bool refuse(const Host& host, const wire::VmSpec& vm);
  void note_started(const Vm& vm, Place place);
  void confirm(const Vm& vm);
  static void displace(VmObserved& guest, const Host& host);
  void absorb(const Host& host, const Vm& vm, const wire::GuestReport& image);
  void absorb(const Host& host, const wire::Outcome& outcome);

  // observer_moves.cc
  bool admit(const Host& host, const wire::MigrationSpec& spec, wire::Role role, bool started);
  const Migration& adopt(const Host& host, const wire::MigrationSpec& spec);
  void absorb(const Host& host, const wire::MigrationReport& report);
  void absorb_end(const Host& host, const wire::Outcome& outcome);
  void note_figures(const Migration& migration, const wire::MigrationReport& report);

  Model& model_;
};

}  // namespace ferry::fleet
