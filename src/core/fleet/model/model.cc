#include "core/fleet/model/model.h"

#include <fmt/format.h>

#include <cmath>

#include "base/check.h"
#include "core/fleet/model/host_record.h"

namespace ferry::fleet {
namespace {

template <typename Item>
Item& add(Table<Item>& table, const std::string& id) {
  const auto [entry, added] = table.try_emplace(id);
  FERRY_CHECK(added);
  entry->second.id = entry->first;
  return entry->second;
}

}  // namespace

const wire::GuestReport* Host::image(std::string_view vm, uint64_t generation) const {
  for (const wire::GuestReport& one : report->guests()) {
    if (one.generation() == generation && one.spec().vm() == vm) return &one;
  }
  return nullptr;
}

bool covers(const api::JobRequest& request, const Host& host) {
  if (host.status->retired || !host.is_selected_by(request.selector())) return false;
  return std::ranges::any_of(request.hosts(), [&](const std::string& name) {
    return name == "all" || name == host.id || name == host.rack();
  });
}

wire::Labels Host::labels() const {
  return {status->recorded.labels.begin(), status->recorded.labels.end()};
}

bool Host::is_selected_by(std::string_view selector) const {
  if (selector.empty()) return true;
  const wire::Labels own = labels();
  const wire::Labelled subject{own, id, rack(), cell};
  if (status->recorded.incarnation != 0) return wire::selects(selector, subject);
  return wire::selects_unlabelled(selector, subject).value_or(false);
}

Model::Model(Leadership new_leadership, Settings chosen)
    : leadership(std::move(new_leadership)), settings(chosen), now_(leadership.start) {}

void Model::advance_to(Time now) {
  if (now - now_ > settings.own_stall) frozen_ += now - now_;
  now_ = std::max(now_, now);
}

// A small difference is only the time between the readings of the two clocks.
void Model::set_date(double unix_s) {
  constexpr double kSmallestStepS = 0.1;
  const double step_s = unix_s - unix_time();
  if (std::abs(step_s) >= kSmallestStepS) start_unix_s_ += step_s;
}

// Ids sort by age, and the random part keeps an emptied store from using one again.
std::string Model::random_id(std::string_view prefix) const {
  return fmt::format("{}-{:08x}{:010x}", prefix, static_cast<uint32_t>(unix_time()),
                     leadership.random() & 0xff'ffff'ffff);
}

Members<Vm> Model::vms_called(std::string_view id_or_name) const {
  Members<Vm> found;
  if (const Members<Vm>* named = find(vms_by_name_, id_or_name)) found = *named;
  if (const Vm* vm = find(vms_, id_or_name)) found.set(*vm, true);
  return found;
}

const Job* Model::job_of(const Host& host) const {
  const Job* job = find(jobs_, host.attempt().job);
  return job && job->active() ? job : nullptr;
}

// A move that a forgotten job began counts for the job that took its place.
const Job* Model::job_of(const Migration& migration) const {
  // Otherwise any host could keep any job open, by inventing a move.
  if (migration.status->one_sided) return nullptr;
  const Job* job = find(jobs_, migration.spec.job());
  if (job) return job->active() ? job : nullptr;
  return job_of(*migration.source);
}

HostIntent& Model::edit(const Host& host) {
  touch(host);
  unsaved_.hosts.emplace(host.id);
  plan_due = true;
  return host.intent.value_;
}

VmIntent& Model::edit(const Vm& vm) {
  touch(vm);
  return vm.intent.value_;
}

MigrationIntent& Model::edit(const Migration& migration) {
  touch(migration);
  return migration.intent.value_;
}

records::Job& Model::edit(const Job& job) {
  edited_jobs_.push(job);
  return job.record.value_;
}

timing::Part& Model::edit_timing(const Job& job) {
  for_next_write_.jobs.emplace(job.id);
  return *job.record.value_.mutable_timing();
}

bool Model::has_unsaved_figures() const {
  return !for_next_write_.jobs.empty() || !for_next_write_.migrations.empty();
}

void Model::save_figures() {
  unsaved_.hosts.merge(for_next_write_.hosts);
  unsaved_.migrations.merge(for_next_write_.migrations);
  unsaved_.jobs.merge(for_next_write_.jobs);
  for_next_write_ = {};
}

const Job& Model::add_job(const records::Job& record) {
  const Job& job = add(jobs_, record.view().id());
  edit(job) = record;
  return job;
}

Job Model::propose(const records::Job& record) {
  Job job;
  job.record.value_ = record;
  return job;
}

void Model::recheck_orders(const Host& host) {
  if (!std::exchange(host.mail.due, true)) orders_due.push_back(&host);
}

Stamp Model::ask(const Host& host) {
  recheck_orders(host);
  return host.mail.echo_wanted = stamp;
}

api::Event& Model::announce(std::string_view kind, std::string_view state, std::string message) {
  api::Event& event = outbox.events.emplace_back();
  event.set_time(unix_time());
  event.set_nonce(++events_announced);
  event.set_kind(std::string(kind));
  event.set_state(std::string(state));
  event.set_message(std::move(message));
  event.set_cell(leadership.cell.value);
  return event;
}

// A guest and its migrations are judged together.
void Model::touch(const Migration& migration) {
  *migration.vm ? touch(**migration.vm) : touched_migrations_.push(migration);
}

const Host& Model::add_host(const records::Host& record) {
  Host& host = add(hosts_, record.name());
  host.cell = leadership.cell.value;
  host.intent.value_ = read_intent(record);
  touch(host);
  return host;
}

const Vm& Model::add_vm(const wire::VmSpec& spec) {
  const Vm& vm = add(vms_, spec.vm());
  Members<Vm>& named = vms_by_name_[wire::name_of(spec)];
  named.set(vm, true);
  if (named.size() > 1) shared_names_.insert(wire::name_of(spec));
  touch(vm);
  return vm;
}

const Migration& Model::add_migration(const wire::MigrationSpec& spec, const Host& source,
                                      const Host& destination) {
  Migration& migration = add(migrations_, spec.id());
  migration.spec = spec;
  migration.source = &source;
  migration.destination = &destination;
  migration.patience.last_healthy_at = awake();
  return migration;
}

void Model::attach(const Migration& migration, const Vm* vm) {
  if (*migration.vm) (*migration.vm)->migrations.value_.set(migration, false);
  migration.vm.value_ = vm;
  if (vm) vm->migrations.value_.set(migration, true);
}

void Model::erase(const Vm& vm) {
  FERRY_CHECK(!*vm.touched);
  while (!vm.migrations->empty()) attach(**vm.migrations->begin(), nullptr);
  const auto named = vms_by_name_.find(vm.name());
  named->second.set(vm, false);
  if (named->second.size() == 1) shared_names_.erase(named->first);
  if (named->second.empty()) vms_by_name_.erase(named);
  vms_.erase(vms_.find(vm.id));
}

void Model::set_rules(api::Rules rules) {
  rules_ = std::move(rules);
  for (const auto& [id, vm] : vms_) apply_rules(vm);
  plan_due = true;
}

bool shows_level(const api::JobRequest& request, const Host& host) {
  return !request.patch_level().empty() && host.status->recorded.level == request.patch_level();
}

// A host that waits to be retried may have had the patch already.
bool is_untouched(const Job& roll, const Host& host) {
  if (shows_level(roll.request(), host)) return false;
  const Hold& failure = host.holds()[Hold::kFailure];
  const bool failed_with_another =
      !roll.request().patch_level().empty() && failure.stamp < roll.record->view().created_at();
  const bool failed_a_patch =
      failure.is_set && failure.blame == Blame::kPatch && !failed_with_another;
  return host.status->job != &roll || (!host.may_have_patch() && !failed_a_patch);
}

const Host& host_that_lost(const Vm& vm) {
  const bool went_with_its_source = !vm.migrations->empty() && vm.status->other_images.empty();
  return went_with_its_source ? *(*vm.migrations->begin())->source : vm.host();
}

}  // namespace ferry::fleet
