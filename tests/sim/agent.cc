#include "tests/sim/agent.h"

#include "tests/sim/tenant.h"
#include "tests/sim/world.h"

namespace ferry::sim {

Agent::Agent(World& world, sim::Machine& machine)
    : world_(world), machine_(machine), host_(*this, open_state(), machine.saved_outcomes()) {
  for (const auto& [key, guest] : machine_.guests) {
    const auto tenant = std::make_shared<Tenant>(world_, machine_, *guest, /*found=*/true);
    host_.adopt(tenant, guest->tombstone);
  }
  after(0ns, [this] { tick(); });
}

void Agent::notice_deaths() {
  for (const auto& [key, guest] : std::map(machine_.guests)) {
    if (guest->process.alive()) continue;
    if (guest->has_image()) world_.reach("agent found an image without its process");
    on_exit(*guest);
  }
}

host::State Agent::open_state() {
  wire::Report description;
  description.set_host(machine_.name);
  description.set_rack(fmt::format("r{}", machine_.node / 2));
  description.set_address(machine_.address());
  if (world_.mix.fallback) description.set_fallback_address(machine_.fallback_address());
  description.set_fallback_bulk_mbit(100);
  description.set_fallback_rack_bulk_mbit(100);
  description.set_memory_pages(machine_.memory_pages);
  if (world_.mix.grey) description.set_link_mbit(8 * kPageBytes / (world_.mix.page_time / 1us));
  if (world_.mix.bad_firmware) description.add_labels("hardware=" + machine_.hardware());
  description.set_patch_level(machine_.patch_level);
  description.set_stays_closed(machine_.closed);
  description.set_closed_by_term(machine_.closed_by.first);
  description.set_closed_by_sequence(machine_.closed_by.second);
  const bool rebooted = machine_.state.incarnation() == 0;
  return *host::State::open(*this, description,
                            rebooted ? std::nullopt : std::optional(machine_.state));
}

void Agent::tick() {
  keep_link();
  if (world_.has_disks && !world_.storming()) host_.obey(world_.disks.settlements(machine_.node));
  host_.tick();
  after(host::kTickInterval, [this] { tick(); });
}

// A real agent tries every second. This one may be far slower, but chance alone never strands it.
bool Agent::returns_to_main_network() {
  const bool is_on_fallback = link_ && link_->path().fallback;
  const bool tries = is_on_fallback && world_.random.percent(10);
  if (is_on_fallback && world_.network.connects(machine_.node, link_->peer().node())) {
    return tries || now() - could_return_since_ >= 6s;
  }
  could_return_since_ = now();
  return false;
}

// Connects to a controller, which may well be one that wrongly believes that it leads.
void Agent::keep_link() {
  if (link_ && link_->hears_peer()) link_heard_at_ = now();
  const bool may_go_back = returns_to_main_network();
  if (link_ && now() - link_heard_at_ < 2s && !may_go_back) return;
  if (link_) link_->close();
  linked_ = false;
  link_heard_at_ = now();
  link_ = nullptr;
  for (size_t tries = 0; tries < world_.controllers.size() && !link_; ++tries) {
    Controller& controller = world_.random.pick(world_.controllers);
    link_ = controller.accept(machine_, false);
    if (!link_ && world_.mix.fallback) link_ = controller.accept(machine_, true);
  }
  if (!link_) return;
  link_->on_packet = [this](const Packet& packet) {
    if (const auto* orders = std::get_if<wire::Orders>(&packet)) {
      past_orders_.push_back(*orders);
      return on_orders(*orders);
    }
    linked_ = std::holds_alternative<Handshake>(packet);
    if (!linked_) link_ = nullptr;
    if (linked_ && newest_report_) send_report();
  };
  link_->send(Handshake{});
}

void Agent::publish(wire::Report report) {
  if (world_.forwarding) report.set_forwarding_key(machine_.forwarding_key());
  newest_report_ = std::move(report);
  if (linked_) send_report();
}

void Agent::send_report() {
  newest_report_->set_over_fallback(link_->path().fallback);
  link_->send(*newest_report_);
}

void Agent::replay_orders() {
  if (past_orders_.empty()) return;
  after(0ns, [this] { on_orders(world_.random.pick(past_orders_)); });
}

void Agent::on_orders(const wire::Orders& orders) {
  if (world_.tracing) world_.trace("{} is told {}", machine_.name, orders.ShortDebugString());
  const bool superseded = orders.term() < machine_.state.highest_term();
  refused_old_leader_ = false;
  host_.on_leaders_orders(orders);
  if (!superseded || orders.incarnation() != machine_.state.incarnation()) return;
  demand(refused_old_leader_, "one leader", "{} heeded term {} after {}", machine_.name,
         orders.term(), machine_.state.highest_term());
  world_.reach("old leader's orders refused");
}

uint64_t Agent::random_name() { return world_.random.word() | 1; }

void Agent::note(Level /*level*/, std::string_view event, const LogFields& fields) {
  if (world_.tracing) world_.trace("{}: {}", machine_.name, describe(event, fields));
  if (event == "guest_deleted") world_.reach("guest deleted");
  if (event == "reopened") world_.reach("kept image served again");
  if (event == "refused_order") refused_old_leader_ |= fields[0].json == R"("from an old leader")";
}

bool Agent::save_state(const wire::Report& state) {
  return machine_.write([&] { machine_.state = state; });
}

void Agent::save_closed(const wire::Report& state) {
  machine_.record([&] {
    machine_.closed = state.stays_closed();
    machine_.closed_by = {state.closed_by_term(), state.closed_by_sequence()};
  });
}

void Agent::save_outcome(const wire::Outcome& outcome) {
  machine_.write([&] { machine_.save(outcome); });
}

void Agent::erase_outcome(const std::string& id) {
  machine_.record([&] { machine_.outcomes.erase(id); });
}

Result<host::GuestPtr> Agent::reserve(const wire::VmSpec& spec, Generation generation) {
  return std::make_shared<Tenant>(world_, machine_, machine_.make_guest(spec, generation.value),
                                  /*found=*/false);
}

Result<host::GuestPtr> Agent::make_stand_in(const wire::VmSpec& spec, Generation generation) {
  world_.reach("refused for want of room");
  return reserve(spec, generation);
}

uint64_t Agent::pages_held() const {
  uint64_t pages = machine_.pages_being_freed;
  for (const auto& [key, guest] : host_.guests()) pages += guest->spec().pages();
  if (pages > machine_.memory_pages) world_.reach("waited for memory to be freed");
  return pages;
}

wire::PoolsView Agent::view_pools() const { return world_.disks.view(machine_.node); }

void Agent::replace_mark(const wire::DiskMark& old, wire::DiskMark::State state) {
  after(1ms, [this, old, state] { world_.disks.replace_mark(machine_.node, old, state); });
}

void Agent::on_exit(Guest& guest) {
  const auto found = host_.guests().find({VmId(guest.spec.vm()), Generation(guest.generation)});
  if (found == host_.guests().end()) return;
  const host::GuestPtr tenant = found->second;
  if (static_cast<Tenant&>(*tenant).is(guest)) host_.on_exit(tenant, "it was killed");
}

std::shared_ptr<Outbound> Agent::make_outbound(Guest& guest) {
  return outbounds_.emplace_back(std::make_shared<Outbound>(world_, machine_, guest));
}

std::shared_ptr<Inbound> Agent::make_inbound(Guest& guest) {
  return inbounds_.emplace_back(std::make_shared<Inbound>(world_, machine_, guest));
}

Socket& Agent::accept_lane(sim::Machine& caller, transport::Path path) {
  Socket& theirs = world_.network.connect(Socket::Use::kLane, caller.node, caller.process,
                                          machine_.node, machine_.process, path);
  theirs.peer().on_packet = [this, &socket = theirs.peer()](const Packet& packet) {
    if (std::holds_alternative<Handshake>(packet)) socket.send(Handshake{});
    if (const auto* parcel = std::get_if<Parcel>(&packet)) on_first_frame(socket, parcel->frame);
  };
  return theirs;
}

void Agent::on_first_frame(Socket& socket, const wire::Frame& frame) {
  if (frame.message.has_ping()) {
    return socket.send(Parcel{{frame.epoch, transport::pong_for(frame.message.ping())}});
  }
  socket.on_packet = [](Packet&) {};
  const auto [source, source_gone, for_another_boot] =
      host_.switchboard().route(frame.message.hello());
  if (source) return static_cast<Outbound&>(*source).greet(socket, frame);
  if (!source_gone) {
    world_.reach("source_gone withheld");
    return socket.close();
  }
  world_.reach("source_gone from an agent with no record");
  say_source_gone(socket, frame.epoch);
}

void Agent::replay_hello() {
  if (!inbounds_.empty()) inbounds_.back()->replay_hello();
}

}  // namespace ferry::sim
