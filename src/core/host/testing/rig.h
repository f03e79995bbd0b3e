// A test fixture: a Host on a fake Machine that only records the actions asked of it.
#pragma once

#include <gmock/gmock.h>

#include "base/scheduler.h"
#include "core/host/host.h"

namespace ferry::host {

using Actions = std::vector<std::string>;

struct FakeMigration final : Migration {
  FakeMigration(Actions& actions, const migration::Record& record, wire::Role role)
      : Migration(record.spec(), role), actions(actions) {}

  wire::MigrationReport report() override { return says; }
  void hold_handover(bool held) override { is_held = held; }
  void hand_over_by(Time time, bool urgent) override {
    deadline = time;
    is_urgent = urgent;
  }
  void on_verdict(const wire::Orders::Verdict&) override { actions.push_back("verdict"); }
  void on_guest_died() override { actions.push_back("guest died"); }
  void allow_handover() override { actions.push_back("allow handover"); }
  void refuse(const wire::Reason& reason) override { actions.push_back("refuse: " + reason.text); }

  Actions& actions;
  wire::MigrationReport says;
  bool is_held = false;
  Time deadline;
  bool is_urgent = false;
};

struct FakeGuest final : Guest {
  FakeGuest(Actions& actions, wire::VmSpec spec, Generation generation)
      : Guest(std::move(spec), generation), actions(actions) {}

  migration::DestinationRecord& inbound_record() const override { return inbound_block; }
  migration::SourceRecord& outbound_record() const override { return outbound_block; }
  void clear_copied() override { has_copies = false; }
  bool open_image() override { return has_image; }
  Result<> promise_memory() override { return lacks_memory() ? fail("no memory") : Result<>(); }
  Result<> launch() override {
    on_launch();
    return {};
  }
  void attach() override { actions.push_back("attach"); }
  void supervise() override {}
  wire::GuestCondition supervised_condition() const override { return says; }
  Result<> verify(OnVerified then) override {
    on_verified = std::move(then);
    return {};
  }
  void kill() override { actions.push_back("kill"); }
  void ask_to_release() override { actions.push_back("ask to release"); }
  void let_go() override { actions.push_back("let go"); }
  bool ask_to_end() override {
    if (has_qemu) actions.push_back("ask to end");
    return has_qemu;
  }
  bool has_hypervisor() const override { return has_qemu; }
  bool save_tombstone(const wire::Outcome& outcome) override {
    if (disk_is_full) return false;
    saved_tombstone = outcome;
    actions.push_back("tombstone");
    return true;
  }
  void erase_tombstone() override { saved_tombstone.Clear(); }
  void erase() override { actions.push_back("erase"); }
  MigrationPtr make_outbound() override {
    return std::make_shared<FakeMigration>(actions, outbound_block, wire::SOURCE);
  }
  MigrationPtr make_inbound() override {
    return std::make_shared<FakeMigration>(actions, inbound_block, wire::DESTINATION);
  }
  void introduce_to(Migration&) override { actions.push_back("introduce"); }

  Actions& actions;
  mutable migration::DestinationRecord inbound_block{};
  mutable migration::SourceRecord outbound_block{};
  wire::Outcome saved_tombstone;
  wire::GuestCondition says;
  bool disk_is_full = false;
  bool has_image = false;  // once its process has ended
  bool has_copies = true;
  bool has_qemu = false;
  OnVerified on_verified;
  std::function<void()> on_launch = [] {};
  std::function<bool()> lacks_memory = [] { return false; };
};

// The host is called "here", and has room for two guests.
class Rig : public testing::Test, public Machine {
 protected:
  static constexpr uint64_t kGuestPages = 256;

  Rig() { start_agent(); }

  // Starts a Host with no guests. Use find() to make it adopt one.
  void start_agent() {
    ++life;
    wire::Report description;
    description.set_closed_by_term(saved_closed_by.first);
    description.set_closed_by_sequence(saved_closed_by.second);
    description.set_host("here");
    description.set_memory_pages(2 * kGuestPages);
    description.set_stays_closed(saved_closed);
    std::vector<wire::Outcome> outcomes;
    for (const auto& [id, outcome] : saved_outcomes) outcomes.push_back(outcome);
    host.emplace(*this, *State::open(*this, description, saved_state), outcomes);
  }

  void run_for(Duration length) {
    bool over = false;
    scheduler.after(length, [&over] { over = true; });
    while (!over) scheduler.run_next();
  }

  static wire::VmSpec spec_of(const std::string& vm) {
    wire::VmSpec spec;
    spec.set_vm(vm);
    spec.set_pages(kGuestPages);
    spec.set_vcpus(1);
    return spec;
  }

  // Creates a guest, attaches it, and clears the recorded actions.
  std::shared_ptr<FakeGuest> create(const std::string& vm) {
    wire::Orders orders;
    *orders.add_create()->mutable_spec() = spec_of(vm);
    host->obey(orders);
    host->on_attached(newest);
    actions.clear();
    return newest;
  }

  // Makes the current Host adopt a source guest that an earlier one left. It has not answered yet.
  std::shared_ptr<FakeGuest> find(const FakeGuest& left) {
    const auto guest = std::make_shared<FakeGuest>(actions, left.spec(), left.generation());
    guest->outbound_block.stored_spec.assign(left.outbound_block.stored_spec.view());
    guest->outbound_block.ticket.assign(left.outbound_block.ticket.view());
    guest->outbound_block.receiver = left.outbound_block.receiver;
    guest->outbound_block.phase = left.outbound_block.phase.load();
    host->adopt(guest, left.saved_tombstone);
    return guest;
  }

  // Orders to migrate the first generation of "vm".
  static wire::Orders move(const std::string& id, wire::Role role) {
    wire::Orders orders;
    wire::Orders::Migrate& order = *orders.add_migrate();
    order.set_ticket(std::string(migration::kMinTicketBytes, 't'));
    wire::MigrationSpec& spec = *order.mutable_spec();
    spec.set_id(id);
    *spec.mutable_vm() = spec_of("vm");
    spec.set_generation(1);
    spec.set_source(role == wire::SOURCE ? "here" : "there");
    spec.set_destination(role == wire::SOURCE ? "there" : "here");
    return orders;
  }

  void end(const std::string& id, wire::Role role, wire::Outcome::Result result) {
    wire::Outcome outcome;
    outcome.set_id(id);
    outcome.set_role(role);
    outcome.set_result(result);
    outcome.set_vm("vm");
    outcome.set_generation(role == wire::SOURCE ? 1 : 2);
    actions.clear();
    host->on_end(outcome);
  }

  void set_service(wire::Orders::Service service) {
    wire::Orders orders;
    orders.set_service(service);
    host->obey(orders);
  }

  Time now() const override { return scheduler.now() + time_in_launches; }
  void after(Duration delay, std::function<void()> task) override {
    scheduler.after(delay, [this, born = life, task = std::move(task)] {
      if (born == life) task();
    });
  }
  uint64_t random_name() override { return ++names; }
  void publish(wire::Report) override { ++published; }
  void note(Level, std::string_view, const LogFields&) override {}
  bool save_state(const wire::Report& state) override {
    if (!disk_is_full) saved_state = state;
    return !disk_is_full;
  }
  void save_closed(const wire::Report& state) override {
    saved_closed = state.stays_closed();
    saved_closed_by = {state.closed_by_term(), state.closed_by_sequence()};
  }
  Backlog backlog() const override { return unwritten; }
  std::string reboot_hold() const override { return held_for; }
  void save_past(const wire::Past& past, bool) override { saved_past = past; }
  void save_outcome(const wire::Outcome& outcome) override {
    saved_outcomes[outcome.id()] = outcome;
    actions.push_back("outcome");
  }
  void erase_outcome(const std::string& id) override { saved_outcomes.erase(id); }
  uint64_t pages_held() const override { return held; }
  Result<GuestPtr> reserve(const wire::VmSpec& spec, Generation generation) override {
    newest = std::make_shared<FakeGuest>(actions, spec, generation);
    newest->on_launch = [this] { time_in_launches += launch_takes; };
    newest->lacks_memory = [this] { return lacks_memory; };
    return newest;
  }
  Result<GuestPtr> make_stand_in(const wire::VmSpec& spec, Generation generation) override {
    return reserve(spec, generation);
  }

  Scheduler scheduler;
  Actions actions;
  uint64_t life = 0;
  uint64_t names = 0;
  uint64_t held = 0;
  int published = 0;
  Duration launch_takes{};
  Duration time_in_launches{};
  bool disk_is_full = false;
  bool lacks_memory = false;
  Backlog unwritten;
  std::string held_for;
  wire::Past saved_past;
  bool saved_closed = false;
  std::pair<uint64_t, uint64_t> saved_closed_by;
  std::optional<wire::Report> saved_state;
  std::map<std::string, wire::Outcome> saved_outcomes;
  std::shared_ptr<FakeGuest> newest;
  std::optional<Host> host;
};

}  // namespace ferry::host
