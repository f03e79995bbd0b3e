#include "programs/controller/cells/cell_worker.h"

#include <algorithm>

#include "base/clock.h"
#include "base/log.h"
#include "core/fleet/jobs/shares.h"
#include "programs/controller/election/term_proof.h"
#include "wire/link.pb.h"

namespace ferry::controller {
namespace {

constexpr Duration kFollowInterval = 250ms;
// A controller that can't reach the store can't tell a host who leads, so it hangs up after this
// long. It waits first because every controller may be missing the same store, and TLS handshakes
// are costly.
constexpr Duration kStayWithoutStore = 2s;
// Longer than any host takes to follow a leader that it can reach.
constexpr Duration kTimeToReachLeader = 10s;
constexpr uint64_t kLongestChallenge = uint64_t{1} << 32;

uint32_t share_of_fleet(uint32_t ceiling, const Leadership& leadership, const CellId& cell) {
  const auto shares = fleet::share_out(ceiling, std::vector<uint32_t>(leadership.cells.size(), 1));
  return shares.at(std::distance(leadership.cells.begin(), leadership.cells.find(cell)));
}

}  // namespace

CellWorker::CellWorker(const Services& services, CellId cell)
    : services_(services), cell_(std::move(cell)), leadership_(services.election.leadership()) {
  loop_.post([this] {
    follow_leadership();
    timer_.every(kFollowInterval, [this] { follow_leadership(); });
  });
}

void CellWorker::follow(std::shared_ptr<const Leadership> leadership) {
  loop_.post([this, leadership = std::move(leadership)] {
    leadership_ = leadership;
    follow_leadership();
  });
}

void CellWorker::answer(Question question, OnAnswer on_answer) {
  loop_.post([this, question = std::move(question), on_answer = std::move(on_answer)] {
    if (!leader_) return on_answer(unavailable("cell " + cell_.value + " is changing its leader"));
    leader_->answer(question, on_answer);
  });
}

void CellWorker::attach(const Link& link, Term highest_term) {
  services_.election.note_term(cell_, highest_term);
  loop_.post([this, link] {
    // After a true reboot the old link soon falls silent. If it doesn't, two machines have this
    // host's key, and taking the second for a reboot would call the first one's guests lost.
    const auto caller = callers_.find(link->host);
    const uint64_t present = caller == callers_.end() ? 0 : caller->second.link->incarnation;
    if (present != 0 && link->incarnation != 0 && present != link->incarnation) {
      return refuse_clone(*link, "is still connected");
    }
    const Link old = std::exchange(callers_[link->host], {link, now()}).link;
    if (old) old->channel->close("the host has called again");
    greet(*link);
  });
}

void CellWorker::refuse_clone(const HostLink& link, const std::string& evidence) {
  const std::string reason = "another boot of this host " + evidence;
  services_.metrics.count_refusal(Metrics::Refusal::kIdentity);
  log_warning("refused", {{"peer", link.host}, {"reason", reason}});
  link.channel->close(reason);
}

void CellWorker::take_report(const Link& link, wire::Report report) {
  wire::Report spent;
  const MutexLock lock(link->mutex);
  spent.Swap(&link->spent);
  if (!link->unread) loop_.post([this, link] { read_report(link); });
  link->unread = std::move(report);
}

void CellWorker::detach(const Link& link) {
  loop_.post([this, link] {
    if (!is_current(link)) return;
    callers_.erase(link->host);
    if (is_leading()) leader_->handle_disconnected(link->host);
  });
}

void CellWorker::follow_leadership() {
  const bool has_store = leadership_->store_reachable(now());
  const auto found = leadership_->cells.find(cell_);
  const auto leader =
      has_store && found != leadership_->cells.end() ? found->second : Leadership::Leader();
  const bool ours = !leader.term_name.empty();

  const std::string address = ours ? "" : leader.address;
  const bool moved = std::exchange(leader_address_, address) != address;
  if (leader_ && (!ours || leader.term != leader_->term())) {
    end_leading(leader_->term(),
                has_store ? "it no longer leads the cell" : "the store is out of reach");
  } else if (moved) {
    greet_all();
  }
  if (ours && !leader_ && leader.term > spent_) begin_leading(leader);
  if (leader_) {
    if (signed_with_ != services_.credentials.context()) sign_term(leader);
    leader_->renew(leadership_->lease_end,
                   share_of_fleet(services_.options.max_in_flight, *leadership_, cell_));
  }

  if (moved) leader_named_at_ = now();
  watch_reach();

  if (has_store) return;
  for (const auto& [host, caller] : callers_) {
    if (now() - caller.since > kStayWithoutStore)
      caller.link->channel->close("the store is out of reach");
  }
}

// A leader that no host reaches gives its cell up, but only if another controller would do better.
void CellWorker::watch_reach() {
  const Time long_ago = now() - kTimeToReachLeader;
  services_.election.note_stranded(
      cell_,
      !leader_address_.empty() && leader_named_at_ < long_ago &&
          std::ranges::any_of(callers_, [&](auto& one) { return one.second.since < long_ago; }));
  if (!leader_ || !callers_.empty()) reached_at_ = now();
  const auto has_our_hosts = [&](const auto& other) {
    return std::ranges::count(other.second.stranded_cells(), cell_.value) > 0;
  };
  if (reached_at_ >= long_ago || std::ranges::none_of(leadership_->heartbeats, has_our_hosts))
    return;
  services_.election.give_up_unreached(cell_, leader_->term());
  end_leading(leader_->term(), "its hosts reach only other controllers");
}

void CellWorker::begin_leading(const Leadership::Leader& leader) {
  leader_ = std::make_shared<CellLeader>(
      services_, loop_, store_loop_, disk_loop_, cell_, leader,
      CellLeader::Hooks{.on_loaded = [this] { greet_all(); },
                        .send_orders = std::bind_front(&CellWorker::send_orders, this),
                        .on_over = std::bind_front(&CellWorker::end_leading, this)});
  sign_term(leader);
  challengers_.clear();
  leader_->load();
}

// A term can outlast a rotation, after which a proof by the old authority would prove nothing.
void CellWorker::sign_term(const Leadership::Leader& leader) {
  signed_with_ = services_.credentials.context();
  wire::TermProof proof = prove_term(services_.credentials, cell_, leader.term, leader.term_name);
  if (is_leading() && proof.certificates_pem() == term_proof_.certificates_pem()) return;
  term_proof_ = std::move(proof);
  for (auto& [host, caller] : callers_) caller = {caller.link, caller.since};
  if (is_leading()) greet_all();
}

void CellWorker::end_leading(Term spent, const std::string& reason) {
  log_info("stepped_down", {{"cell", cell_}, {"term", leader_->term()}, {"reason", reason}});
  spent_ = std::max({spent_, spent, leader_->term()});
  services_.election.spend_term(cell_, spent_);
  leader_ = nullptr;
  greet_all();
}

void CellWorker::greet(const HostLink& link) {
  if (is_leading()) leader_->handle_connected(link.host);
  wire::ToAgent message;
  message.mutable_leader()->set_here(is_leading());
  message.mutable_leader()->set_address(leader_address_);
  link.channel->send(message.SerializeAsString());
}

void CellWorker::greet_all() {
  for (const auto& [host, caller] : callers_) greet(*caller.link);
}

void CellWorker::read_report(const Link& link) {
  MutexLock lock(link->mutex);
  wire::Report report = *std::exchange(link->unread, std::nullopt);
  lock.unlock();
  if (!is_leading() || !is_current(link)) return;
  services_.metrics.count_report();
  if (leader_->may_be_a_clone(report)) {
    return refuse_clone(*link, "has guests on another machine. If it is over, declare it dead");
  }
  if (leader_->is_superseded_in(report)) return challenge(*link, Term(report.highest_term()));
  Caller& caller = callers_.at(link->host);
  caller.has_proof = report.highest_term() == term_proof_.term() && caller.proof_sent_from != 0 &&
                     report.orders_sequence() >= caller.proof_sent_from;
  report = leader_->handle_report(std::move(report));
  lock.lock();
  link->spent.Swap(&report);
}

// Two hosts are believed without proof, since one stolen key can't be both. That keeps a cell from
// being locked out when its hosts' proofs are from an authority that has since been retired.
void CellWorker::challenge(const HostLink& link, Term term) {
  challengers_.insert(link.host);
  if (challengers_.size() < 2 &&
      !supersedes(services_.credentials, cell_, link.term_proof, term_proof_)) {
    services_.metrics.count_refusal(Metrics::Refusal::kTerm);
    return link.channel->close("it claims to have obeyed a later leader, and has no proof");
  }
  end_leading(std::min(term, Term(leader_->term().value + kLongestChallenge)),
              link.host.value + " has obeyed a later leader");
}

void CellWorker::send_orders(const HostId& host, wire::Orders orders) {
  const auto caller = callers_.find(host);
  if (caller == callers_.end()) return;
  if (!caller->second.has_proof) *orders.mutable_term_proof() = term_proof_;
  if (caller->second.proof_sent_from == 0) caller->second.proof_sent_from = orders.sequence();
  wire::ToAgent message;
  *message.mutable_orders() = std::move(orders);
  caller->second.link->channel->send_newest(message.SerializeAsString());
}

bool CellWorker::is_current(const Link& link) const {
  const auto caller = callers_.find(link->host);
  return caller != callers_.end() && caller->second.link == link;
}

}  // namespace ferry::controller
