#pragma once

#include <map>

#include "core/transport/forwarding.h"
#include "io/net/lane.h"
#include "io/net/tunnel.h"
#include "programs/agent/runtime.h"

namespace ferry::agent {

// Forwards other hosts' lanes round a cut. It sees only their TLS records, and has a thread of its
// own, so this host's faults never wait for it.
//
// A pass shows that a leader had that address from the source. But a host may report any address,
// so nothing is passed on until whoever listens there has shown the source's certificate.
class Forwarder {
 public:
  explicit Forwarder(Runtime& runtime);

  // Takes a host's lane whose first frame is this request. Call it on the thread that has the lane.
  void take(const std::shared_ptr<net::Lane>& lane, const wire::LaneMessage::Forward& request);

 private:
  using Id = uint64_t;
  using Source = std::pair<std::string, std::string>;  // its name and address
  struct Connection {
    std::string caller;
    std::string caller_key;
    wire::LaneMessage::Forward request;
    Time admitted_at;
    Time active_at;
    std::shared_ptr<net::Lane> lane;  // until there is a tunnel
    std::shared_ptr<net::Tunnel> tunnel;
    std::string source_key;
  };
  struct Checked {
    std::string key;
    Time at;
  };

  void admit(const std::shared_ptr<net::Lane>& lane, const wire::LaneMessage::Forward& request);
  void make_room(const std::string& caller, const wire::LaneMessage::Forward& request);
  Result<> check_certificate(const net::Lane& lane) const;
  void check_source(Id id, const Source& source);
  void open_tunnel(Id id, const std::string& source_key);
  void refuse(net::Lane& lane, const std::string& reason);
  // With no reason, the caller is told nothing.
  void close(Id id, const std::string& reason = "");
  void sweep();

  Runtime& runtime_;
  transport::Forwarding limits_;
  std::map<Id, Connection> connections_;
  std::map<Source, Checked> checked_;
  Id last_id_ = 0;
  bool will_sweep_ = false;
  net::Reactor reactor_;
};

}  // namespace ferry::agent
