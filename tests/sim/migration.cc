#include "tests/sim/migration.h"

#include "tests/sim/agent.h"
#include "tests/sim/world.h"

namespace ferry::sim {
namespace {

using migration::LaneId;

// Source and Destination look only at a payload's length.
std::array<std::byte, wire::kMaxBulkFramePages * kPageBytes> any_payload;

}  // namespace

std::string describe(std::string_view event, const LogFields& fields) {
  std::string line(event);
  for (const LogField& field : fields) line += fmt::format(" {}={}", field.key, field.json);
  return line;
}

Migration::Migration(World& world, Machine& machine, migration::Record& record, wire::Role role)
    : host::Migration(record.spec(), role), world_(world), machine_(machine), record_(record) {}

void Migration::step(const std::function<void(Time)>& input) {
  if (side().ended()) return;
  const Time now = machine_.process.now();
  input(now);
  migration::Effects effects = side().poll(now);
  check();
  for (migration::Effect& effect : effects) {
    machine_.may_crash(CrashPoint::kEffect);
    perform(effect);
  }
  set_alarm(now);
  if (link) link->check_records();
}

void Migration::set_alarm(Time now) {
  if (alarm_at_ <= now) alarm_at_ = Time::max();
  const Time deadline = side().deadline();
  if (deadline >= alarm_at_) return;
  alarm_at_ = deadline;
  machine_.process.after(deadline - now, [this] { step(); });
}

wire::MigrationReport Migration::report() {
  return last_report_ ? *last_report_ : side().report(machine_.process.now());
}

void Migration::on_verdict(const wire::Orders::Verdict& verdict) {
  step([&](Time) {
    if (verdict.kind() == verdict.COMPLETED) world_.reach("completion relayed by the controller");
    side().on_verdict(verdict);
  });
}

void Migration::on_guest_died() {
  step([&](Time) { side().on_guest_died(); });
}

void Migration::perform(migration::Effect& effect) {
  const wire::MigrationSpec& spec = side().spec();
  if (auto* send = std::get_if<migration::Send>(&effect)) {
    transmit(*send);
  } else if (auto* request = std::get_if<migration::AskGuest>(&effect)) {
    ask_guest(*request);
  } else if (const auto* job = std::get_if<migration::DiskJob>(&effect)) {
    start_disk_job(*job);
  } else if (const auto* fence = std::get_if<migration::Fence>(&effect)) {
    while (!lanes_.empty() && lanes_.begin()->first.epoch <= fence->epoch) {
      Socket* socket = lanes_.extract(lanes_.begin()).mapped();
      if (fence->hang_up) socket->stop_sending();
    }
  } else if (const auto* close = std::get_if<migration::CloseProbe>(&effect)) {
    if (const auto entry = lanes_.extract(close->probe)) entry.mapped()->close();
  } else if (const auto* promotion = std::get_if<migration::PromoteProbe>(&effect)) {
    world_.reach("probe replaced a channel");
    Socket* socket = lanes_[promotion->lane] = lanes_.extract(promotion->probe).mapped();
    listen(promotion->lane, *socket);
  } else if (const auto* note = std::get_if<migration::Note>(&effect)) {
    if (note->event == "progress") return;
    if (world_.tracing) {
      world_.trace("{} {} epoch {}: {}", machine_.name, spec.id(), note->epoch.value,
                   describe(note->event, note->fields));
    }
    world_.checker.on_note(spec, *note);
    if (note->event == "committed") world_.conduct.on_commit();
    if (note->event == "committed") world_.fault_injector.on_commit(spec);
    if (note->event == "flowing" || note->event == "stale_frame") return;
    world_.fault_injector.on_milestone(spec);
    machine_.agent->host().report_soon();
  } else if (const auto* orphan = std::get_if<migration::Orphan>(&effect)) {
    if (orphan->outcome.result() == wire::Outcome::LOST) world_.reach("split guest orphaned");
    world_.checker.on_end(orphan->outcome, record_);
    world_.checker.on_orphaned(orphan->outcome, record_);
    machine_.process.after(
        0ns, [this, outcome = orphan->outcome] { machine_.agent->host().on_orphaned(outcome); });
  } else if (const auto* end = std::get_if<migration::End>(&effect)) {
    finish(end->outcome);
  } else {
    carry_out(effect);
  }
}

void Migration::ask_guest(migration::AskGuest& request) {
  if (!link) return;
  world_.fault_injector.on_milestone(spec());
  link->ask(std::move(request), [this](const migration::GuestAnswer& answer) {
    if (answer.kind == migration::GuestAnswer::Kind::kOverdue) world_.reach("guest overdue");
    step([&](Time) { side().on_guest_answer(answer); });
  });
}

// Marks share a thread, so they keep their order. The agent may die before or after any job.
void Migration::start_disk_job(const migration::DiskJob& job) {
  const bool is_mark = job.kind == migration::DiskJob::Kind::kMark;
  machine_.process.after(is_mark ? Duration(1ms) : world_.random.scale(10us, 20ms), [this, job] {
    migration::DiskJob done = job;
    world_.disks.carry_out(machine_.node, spec(), role(), record_, done);
    machine_.process.after(world_.random.scale(10us, 5ms), [this, done] {
      step([&](Time now) { side().on_disk_job(done, now); });
    });
  });
}

void Migration::transmit(migration::Send& send) {
  const auto lane = lanes_.find(send.lane);
  if (lane == lanes_.end()) return;
  if (world_.tracing && !send.message.has_heartbeat()) {
    world_.trace("    {} {} lane {}.{} sends {}", machine_.name, side().spec().id(),
                 send.lane.epoch.value, send.lane.index,
                 send.message.ShortDebugString().substr(0, 400));
  }
  Parcel parcel{{.epoch = send.lane.epoch, .message = std::move(send.message)}};
  fill(parcel, send);
  const size_t pages = parcel.pages.size();
  const bool is_urgent = send.lane.index == migration::kUrgentLane;
  demand(pages <= (is_urgent ? wire::kMaxFramePages : wire::kMaxBulkFramePages), "no false pause",
         "a frame has {} pages", pages);
  parcel.frame.payload = std::span(any_payload).first(pages * kPageBytes);
  lane->second->send(std::move(parcel), static_cast<int64_t>(pages) * world_.mix.page_time);
}

void Migration::finish(const wire::Outcome& outcome) {
  world_.trace("{} {} ended: {} {}", machine_.name, outcome.id(),
               wire::Outcome::Result_Name(outcome.result()), outcome.reason());
  world_.checker.on_end(outcome, record_);
  world_.fault_injector.on_milestone(outcome.migration());
  world_.fault_injector.on_end(outcome);
  last_report_ = outcome.last_report();
  if (role() == wire::DESTINATION) {
    for (const auto& [id, socket] : lanes_) socket->close();
  }
  lanes_.clear();
  machine_.process.after(world_.random.up_to(2ms),
                         [this, outcome] { machine_.agent->host().on_end(outcome); });
}

void Migration::receive(LaneId lane, Socket& socket, Parcel& parcel) {
  const auto found = lanes_.find(lane);
  const bool misstamped = world_.misstamping > 0 && !lane.is_probe() && found != lanes_.end() &&
                          found->second == &socket && world_.random.percent(5);
  if (misstamped) parcel.frame.epoch = Epoch(lane.epoch.value + world_.random.one_of({-1, 1}));
  on_parcel(lane, socket, parcel);
  if (!misstamped) return;
  world_.reach("frame with the wrong epoch");
  demand(!side().is_current(lane), "promise 3: current epoch",
         "{} took a frame of epoch {} on a lane of epoch {}", machine_.name,
         parcel.frame.epoch.value, lane.epoch.value);
}

void Migration::listen(LaneId lane, Socket& socket) {
  // The agent hears every lane's bytes. Only a grey link makes a bulk frame last for seconds.
  if (lane.index == migration::kUrgentLane || world_.mix.grey) {
    socket.on_bytes = [this, lane] { step([&](Time now) { side().on_bytes(lane, now); }); };
  }
  socket.on_packet = [this, lane, &socket](Packet& packet) {
    if (auto* parcel = std::get_if<Parcel>(&packet)) return receive(lane, socket, *parcel);
    const auto found = lanes_.find(lane);
    if (found == lanes_.end() || found->second != &socket) return;
    step([&](Time now) { side().on_lane_failed(lane, "the stream ended", now); });
  };
}

bool Migration::admit(LaneId lane, const Socket& socket, const std::function<void(Time)>& input) {
  const auto found = lanes_.find(lane);
  const bool stale = found == lanes_.end() || found->second != &socket;
  const uint64_t counted = record_.stale_frames;
  if (side().ended()) return false;
  step([&](Time now) {
    input(now);
    demand(!stale || record_.stale_frames == counted + 1, "promise 3: current epoch",
           "{} took a frame of epoch {} after its fence", machine_.name, lane.epoch.value);
  });
  return stale;
}

}  // namespace ferry::sim
