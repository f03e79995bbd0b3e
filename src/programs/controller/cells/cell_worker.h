#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>

#include "base/clock.h"
#include "base/mutex.h"
#include "io/net/channel.h"
#include "programs/controller/cells/cell_leader.h"

namespace ferry::controller {

// One connection from an agent, past its hello.
struct HostLink {
  const HostId host;
  const net::ChannelPtr channel;
  const uint64_t incarnation;        // 0 if its hello named none
  const wire::TermProof term_proof;  // from its hello; not yet checked

  // Only the newest report matters, so a host can't queue up work faster than it is done.
  Mutex mutex;
  std::optional<wire::Report> unread FERRY_GUARDED_BY(mutex);
  wire::Report spent FERRY_GUARDED_BY(mutex);  // for the connection's thread to free
};

// All that this controller does for one cell, on that cell's own thread. It leads the cell when
// elected, and otherwise tells the cell's hosts who leads. Thread-safe.
class CellWorker {
 public:
  using Link = std::shared_ptr<HostLink>;

  CellWorker(const Services& services, CellId cell);

  void follow(std::shared_ptr<const Leadership> leadership);
  void answer(Question question, OnAnswer on_answer);

  // A host's new link displaces its old one, if both are from the same boot.
  void attach(const Link& link, Term highest_term);
  void take_report(const Link& link, wire::Report report);
  void detach(const Link& link);

 private:
  struct Caller {
    Link link;
    Time since;
    // Orders may be dropped, so each has term_proof_ until the host has echoed one that had it.
    uint64_t proof_sent_from = 0;
    bool has_proof = false;
  };

  void follow_leadership();
  void watch_reach();
  void begin_leading(const Leadership::Leader& leader);
  void end_leading(Term spent, const std::string& reason);
  void sign_term(const Leadership::Leader& leader);
  void greet(const HostLink& link);
  void greet_all();
  void read_report(const Link& link);
  void refuse_clone(const HostLink& link, const std::string& evidence);
  void challenge(const HostLink& link, Term term);
  void send_orders(const HostId& host, wire::Orders orders);
  bool is_current(const Link& link) const;
  bool is_leading() const { return leader_ && leader_->is_loaded(); }

  const Services& services_;
  const CellId cell_;
  net::EventLoop loop_;
  net::EventLoop store_loop_;
  net::EventLoop disk_loop_;

  // The rest belongs to loop_.
  net::Timer timer_{loop_};
  std::shared_ptr<const Leadership> leadership_;
  std::string leader_address_;  // empty unless another controller leads
  std::shared_ptr<CellLeader> leader_;
  Term spent_;
  Time leader_named_at_;
  Time reached_at_ = now();  // by a host, or when it last did not lead
  std::unordered_map<HostId, Caller> callers_;
  wire::TermProof term_proof_;
  std::shared_ptr<const void> signed_with_;  // the credentials' context, which a reload replaces
  std::set<HostId> challengers_;             // of this term, without proof
};

}  // namespace ferry::controller
