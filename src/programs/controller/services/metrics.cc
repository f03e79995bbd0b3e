#include "programs/controller/services/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <array>
#include <map>

#include "base/mutex.h"
#include "core/fleet/status/concerns.h"

namespace ferry::controller {
namespace {

using prometheus::Counter;
using prometheus::Family;
using prometheus::Gauge;
using prometheus::Histogram;
using prometheus::Registry;

// In the order of Metrics::Refusal.
constexpr std::array kRefusals{"handshake", "identity", "bad_frame", "version",
                               "term",      "capacity", "token"};
const Histogram::BucketBoundaries kSeconds{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05,
                                           0.1,   0.25,   0.5,   1,    2.5,   5};

template <typename Kind>
Family<Kind>& family(Registry& registry, const std::string& name, const std::string& help) {
  return prometheus::detail::Builder<Kind>().Name("ferry_" + name).Help(help).Register(registry);
}

// Every state appears, so that a count of zero is not mistaken for a missing leader.
void show_states(Family<Gauge>& gauges, const std::string& cell,
                 const google::protobuf::EnumDescriptor& states,
                 const google::protobuf::Map<std::string, uint32_t>& counts) {
  for (int index = 0; index < states.value_count(); ++index) {
    const std::string& state = states.value(index)->name();
    gauges.Add({{"cell", cell}, {"state", state}})
        .Set(counts.contains(state) ? counts.at(state) : 0);
  }
}

// The label can't be called `job`, because Prometheus puts that on every series.
void show_job(Registry& registry, const std::string& cell, const api::Job& job) {
  const auto show = [&](const char* name, const char* help, double value, const char* state = "") {
    prometheus::Labels labels{{"cell", cell}, {"job_id", job.id()}};
    if (*state != '\0') labels["state"] = state;
    family<Gauge>(registry, std::string("job_") + name, help).Add(labels).Set(value);
  };
  family<Gauge>(registry, "job_kind", "1 for the kind that it is of.")
      .Add({{"cell", cell}, {"job_id", job.id()}, {"kind", api::JobRequest::Kind_Name(job.kind())}})
      .Set(1);
  const api::Job::Vms& vms = job.vms();
  // Each guest is in one state here, so one that was moved and is now in another is left out.
  const uint32_t moved = vms.total() - vms.waiting() - vms.moving() - vms.lost();
  for (const auto& [state, count] : {std::pair{"waiting", vms.waiting()},
                                     {"moving", vms.moving() - vms.paused()},
                                     {"paused", vms.paused()},
                                     {"moved", moved},
                                     {"lost", vms.lost()}}) {
    show("guests", "An active job's guests.", count, state);
  }
  show("hosts", "Its hosts.", job.hosts().done(), "done");
  show("hosts", "Its hosts.", job.hosts().total() - job.hosts().done(), "left");
  if (job.ended_at() == 0) {
    show("state", "1 for the state that it is in.", 1, fleet::state_name(job).c_str());
  }
  show("moved_bytes", "Memory that it has moved.", job.bytes_done());
  show("size_bytes", "An estimate of all the memory that it must move.", job.bytes_total());
  show("throughput_bytes_per_second", "How fast it moves memory now.", job.bytes_per_s());
  show("stall_seconds", "How long its guests have been stopped or waited for pages, in all.",
       job.stall_s());
  show("stall_at_most_seconds", "The same, with the time that silent hosts leave unmeasured.",
       job.stall_at_most_s());
}

}  // namespace

struct Metrics::State {
  Registry registry;
  Family<Counter>& refusals = family<Counter>(registry, "controller_refusals_total",
                                              "Connections and requests turned away.");
  Counter& reports =
      family<Counter>(registry, "controller_reports_total", "Reports taken from hosts.").Add({});
  Gauge& connections = family<Gauge>(registry, "controller_connections",
                                     "Connections from agents and other controllers.")
                           .Add({});
  Family<Counter>& requests =
      family<Counter>(registry, "api_requests_total", "API requests answered.");
  Family<Histogram>& request_times =
      family<Histogram>(registry, "api_request_duration_seconds", "Time to answer a request.");
  Histogram& write_times = family<Histogram>(registry, "store_write_duration_seconds",
                                             "Time to record a cell's changes.")
                               .Add({}, kSeconds);
  Family<Counter>& events =
      family<Counter>(registry, "events_total", "Times that something entered a state, by kind.");
  Counter& webhook_failures =
      family<Counter>(registry, "webhook_failures_total", "Posts that will be tried again.")
          .Add({});

  Mutex mutex;
  std::map<CellId, Cell> cells FERRY_GUARDED_BY(mutex);
  std::vector<api::Concern> concerns FERRY_GUARDED_BY(mutex);
  std::vector<api::Job> jobs FERRY_GUARDED_BY(mutex);
};

Metrics::Metrics() : state_(std::make_unique<State>()) {
  for (const char* reason : kRefusals) state_->refusals.Add({{"reason", reason}});
}

Metrics::~Metrics() = default;

void Metrics::count_refusal(Refusal refusal) {
  state_->refusals.Add({{"reason", kRefusals.at(static_cast<size_t>(refusal))}}).Increment();
}

void Metrics::count_report() { state_->reports.Increment(); }

void Metrics::count_connections(int change) { state_->connections.Increment(change); }

void Metrics::count_request(const std::string& route, int status, Duration took) {
  state_->requests.Add({{"route", route}, {"code", std::to_string(status)}}).Increment();
  state_->request_times.Add({{"route", route}}, kSeconds).Observe(to_seconds(took));
}

void Metrics::count_store_write(Duration took) { state_->write_times.Observe(to_seconds(took)); }

void Metrics::count_webhook_failure() { state_->webhook_failures.Increment(); }

void Metrics::count_event(const api::Event& event) {
  state_->events.Add({{"cell", event.cell()}, {"kind", event.kind()}, {"state", event.state()}})
      .Increment();
}

void Metrics::show_cell(Cell cell) {
  const CellId id(cell.status.id());
  const MutexLock lock(state_->mutex);
  state_->cells[id] = std::move(cell);
}

void Metrics::hide_cell(const CellId& cell) {
  const MutexLock lock(state_->mutex);
  state_->cells.erase(cell);
}

void Metrics::show_fleet(std::vector<api::Concern> concerns, std::vector<api::Job> active_jobs) {
  const MutexLock lock(state_->mutex);
  state_->concerns = std::move(concerns);
  state_->jobs = std::move(active_jobs);
}

std::string Metrics::text(bool store_reachable) const {
  Registry now;
  family<Gauge>(now, "store_reachable", "Whether the store answers.").Add({}).Set(store_reachable);
  auto& terms = family<Gauge>(now, "cell_term", "The term of each cell that is led here.");
  auto& hosts = family<Gauge>(now, "hosts", "Hosts of the cells led here.");
  auto& vms = family<Gauge>(now, "vms", "Guests of the cells led here.");
  auto& migrations = family<Gauge>(now, "migrations", "Current and recent migrations.");
  auto& pauses = family<Gauge>(now, "longest_pause_seconds",
                               "The longest pause among the migrations that are paused now.");
  auto& concerns =
      family<Gauge>(now, "concerns", "The subjects of each concern, in the whole fleet.");
  {
    const MutexLock lock(state_->mutex);
    for (const api::Concern& concern : state_->concerns) {
      concerns
          .Add({{"kind", api::Concern::Kind_Name(concern.kind())},
                {"title", concern.runbook()},
                {"severity", api::Concern::Severity_Name(concern.severity())}})
          .Increment(concern.count());
      for (const std::string& subject : concern.subjects()) {
        family<Gauge>(now, "concern_subject", "1 for each of a concern's first few subjects.")
            .Add({{"kind", api::Concern::Kind_Name(concern.kind())}, {"subject", subject}})
            .Set(1);
      }
    }
    for (const api::Job& job : state_->jobs) {
      family<Gauge>(now, "job_time_left_seconds",
                    "An estimate for the whole job; 0 if there is none.")
          .Add({{"job_id", job.id()}})
          .Set(job.time_left_s());
    }
    for (const auto& [cell, shown] : state_->cells) {
      const api::CellStatus& status = shown.status;
      for (const api::Job& part : shown.jobs) {
        if (part.ended_at() == 0 || std::ranges::count(state_->jobs, part.id(), &api::Job::id) > 0)
          show_job(now, cell.value, part);
      }
      Gauge& longest = pauses.Add({{"cell", cell.value}});
      for (const api::Migration& move : shown.paused)
        longest.Set(std::max(longest.Value(), move.paused_for_s()));
      terms.Add({{"cell", cell.value}}).Set(status.term());
      show_states(hosts, cell.value, *api::HostState_descriptor(), status.hosts());
      show_states(vms, cell.value, *api::Vm::State_descriptor(), status.vms());
      show_states(migrations, cell.value, *api::Migration::State_descriptor(), status.migrations());
    }
  }
  const prometheus::TextSerializer serializer;
  return serializer.Serialize(state_->registry.Collect()) + serializer.Serialize(now.Collect());
}

}  // namespace ferry::controller
