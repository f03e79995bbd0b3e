#include "core/fleet/timing/part.h"

#include <unordered_map>

#include "core/fleet/timing/report.h"
#include "core/fleet/timing/speeds.h"
#include "core/fleet/timing/spread.h"

namespace ferry::fleet {
namespace {

using SlowHost = timing::Report::SlowHost;

timing::Report::Move row_of(const Model& model, const Migration& move) {
  const api::Migration& figures = move.progress->figures;
  const MigrationStatus& status = *move.status;
  timing::Report::Move row;
  row.set_id(move.spec.id());
  row.set_vm(wire::name_of(move.spec.vm()));
  row.set_source(move.spec.source());
  row.set_destination(move.spec.destination());
  row.set_state(api::Migration::State_Name(status.shown_state()));
  row.set_copying_s(figures.has_copying_s() ? figures.copying_s() : move.clock->sending_s);
  const double took_s =
      (status.ended() ? status.ended_at : model.unix_time()) - figures.started_at();
  const double rest_s = std::max(took_s - row.copying_s(), 0.0);
  row.set_paused_s(std::min(move.clock->paused_s, rest_s));
  row.set_waiting_s(rest_s - row.paused_s());
  row.set_bytes_moved(status.state == api::Migration::completed ? figures.bytes_total()
                                                                : figures.bytes_done());
  row.set_bytes_sent(figures.has_bytes_sent() ? figures.bytes_sent() : row.bytes_moved());
  row.set_passes(figures.passes());
  if (figures.has_written_bytes_per_s()) row.set_written_bytes_per_s(figures.written_bytes_per_s());
  return row;
}

// Gathers the moments at which a job's hosts reached one phase.
class Arrivals {
 public:
  explicit Arrivals(Attempt::Stage stage) : stage_(stage) {}

  // A host is left out if it will never come: it had the patch already, or has been skipped, or
  // belongs to another job now.
  void add(const Job& job, const Host& host, uint64_t reached_ms) {
    const Attempt& attempt = host.attempt();
    if (reached_ms > 0) return moments_.push_back(reached_ms);
    awaited_ += attempt.job == job.id && attempt.reached() < stage_ && !attempt.visit.is_skipped;
  }

  void write_to(timing::Part::Phase& phase) {
    phase.set_hosts(static_cast<uint32_t>(moments_.size()) + awaited_);
    *phase.mutable_reached_ms() = spread_of(std::move(moments_));
  }

 private:
  const Attempt::Stage stage_;
  std::vector<uint64_t> moments_;
  uint32_t awaited_ = 0;
};

class PartMaker {
 public:
  PartMaker(const Model& model, const Job& job)
      : model_(model), job_(job), part_(job.record->timing()) {}

  timing::Part make() && {
    for (const Migration* move : model_.totals->in_flight) add_unweighed(*move);
    for (const auto& [id, until] : model_.timekeeping->unweighed) {
      const Migration* move = find(model_.migrations(), id);
      if (move && move->status->ended()) add_unweighed(*move);
    }
    add_phases();
    add_emptying_hosts();
    add_speeds();
    return std::move(part_);
  }

 private:
  const timing::HostTime& time_of(const Host& host) const {
    if (const auto copy = copies_.find(&host); copy != copies_.end()) return copy->second;
    for (const timing::HostTime& time : *host.times) {
      if (is_of(job_, time)) return time;
    }
    return timing::HostTime::default_instance();
  }

  timing::HostTime& copy_of(const Host& host) {
    return copies_.try_emplace(&host, time_of(host)).first->second;
  }

  // So that a slow host shows while its first move is still under way.
  void add_unweighed(const Migration& move) {
    if (move.spec.job() != job_.id || move.status->one_sided) return;
    timing::HostTime& source = copy_of(*move.source);
    weigh_move(model_, job_, move, part_, source, copy_of(*move.destination));
    if (move.status->ended()) return;
    source.set_bytes_moved(source.bytes_moved() + move.progress->figures.bytes_done());
  }

  void add_phases() {
    Arrivals began(Attempt::kEmptying), emptied(Attempt::kEmptied), back(Attempt::kChecking);
    for (const auto& [name, host] : model_.hosts()) {
      const timing::HostTime& time = time_of(host);
      began.add(job_, host, time.began_ms());
      emptied.add(job_, host, time.empty_ms());
      back.add(job_, host, time.back_ms());
    }
    began.write_to(*part_.mutable_began());
    emptied.write_to(*part_.mutable_emptied());
    if (job_.is(api::JobRequest::rolling)) back.write_to(*part_.mutable_back());
  }

  void add_emptying_hosts() {
    std::vector<uint64_t> bytes;
    std::vector<const Host*> begun;
    for (const auto& [name, host] : model_.hosts()) {
      const timing::HostTime& time = time_of(host);
      if (time.began_ms() == 0) continue;
      add_doings(*part_.mutable_doings_ms(), time.doings_ms());
      part_.set_bytes_sent(part_.bytes_sent() + time.bytes_moved() + time.bytes_resent());
      bytes.push_back(saturated<uint64_t>(time.bytes_moved()));
      const bool is_given_up = host.attempt().job != job_.id || host.visit().is_skipped;
      if (time.empty_ms() > 0 || !is_given_up) begun.push_back(&host);
    }
    *part_.mutable_bytes_of_hosts() = spread_of(std::move(bytes));
    const auto last = begun.begin() + std::min<ptrdiff_t>(std::ssize(begun), kRowsInReport);
    std::partial_sort(begun.begin(), last, begun.end(), [&](const Host* one, const Host* other) {
      return is_later(time_of(*one), time_of(*other));
    });
    for (auto host = begun.begin(); host != last; ++host) {
      (*part_.add_last_hosts() = time_of(**host)).set_host((*host)->name());
    }
  }

  void add_speeds() {
    struct End {
      const Host* host;
      SlowHost::Way way;
      const timing::Link* link;
      bool may_be_its_peer;
    };
    std::vector<End> ends;
    std::vector<uint64_t> speeds;
    for (const auto& [name, host] : model_.hosts()) {
      for (const SlowHost::Way way : {SlowHost::sends, SlowHost::receives}) {
        const timing::Link& link = link_of(&host, way == SlowHost::sends);
        if (speed_of(link) <= 0) continue;
        const timing::Link& peer =
            link_of(find(model_.hosts(), link.first_peer()), way != SlowHost::sends);
        if (only_shows_its_peer(link, peer)) continue;
        ends.push_back({&host, way, &link, !link.has_other_peers() && !peer.has_other_peers()});
        speeds.push_back(saturated<uint64_t>(speed_of(link)));
      }
    }
    const double usual = usual_speed(*part_.mutable_speeds() = spread_of(std::move(speeds)));
    // Some go even if none is slow by this cell's measure, since the whole cell may be.
    std::ranges::stable_sort(ends, std::greater(), [&](const End& end) {
      const double share = speed_of(*end.link) / std::max(usual, 1.0);
      return std::pair(share < kSlowShare, end.link->seconds() * (1 - share));
    });
    ends.resize(std::min<size_t>(ends.size(), kSlowHostsInReport));
    for (const End& end : ends) {
      timing::Part::Suspect& suspect = *part_.add_suspects();
      suspect.set_seconds(end.link->seconds());
      SlowHost& row = *suspect.mutable_host();
      row.set_host(end.host->name());
      row.set_rack(end.host->rack());
      row.set_way(end.way);
      row.set_bytes_per_s(speed_of(*end.link));
      if (end.may_be_its_peer) row.set_or_its_peer(end.link->first_peer());
    }
  }

  const timing::Link& link_of(const Host* host, bool sends) const {
    if (host == nullptr) return timing::Link::default_instance();
    return sends ? time_of(*host).sends() : time_of(*host).receives();
  }

  const Model& model_;
  const Job& job_;
  timing::Part part_;
  std::unordered_map<const Host*, timing::HostTime> copies_;  // with the unweighed moves added
};

}  // namespace

bool is_of(const Job& job, const timing::HostTime& time) {
  return time.job() == job.id && time.job_created_at() == job.record->view().created_at();
}

void weigh_move(const Model& model, const Job& job, const Migration& move, timing::Part& part,
                timing::HostTime& source, timing::HostTime& destination) {
  timing::Report::Move row = row_of(model, move);
  weigh_speed(job, move, *source.mutable_sends(), *destination.mutable_receives());
  part.set_copying_s(part.copying_s() + row.copying_s());
  const bool is_completed = move.status->state == api::Migration::completed;
  if (is_completed || !move.status->ended()) {
    source.set_bytes_resent(source.bytes_resent() +
                            std::max(row.bytes_sent() - row.bytes_moved(), 0.0));
  }
  if (is_completed && row.copying_s() > 0) {
    add_roughly(*part.mutable_rates(), saturated<uint64_t>(row.bytes_sent() / row.copying_s()));
  }
  if (row.copying_s() + row.paused_s() > 0) keep_if_long(part, std::move(row));
}

timing::Part part_of(const Model& model, const Job& job) {
  return job.record->timing().is_sealed() ? job.record->timing() : PartMaker(model, job).make();
}

}  // namespace ferry::fleet
