#pragma once

#include <memory>

#include "base/clock.h"
#include "io/net/monitoring.h"
#include "programs/controller/api/call.h"
#include "programs/controller/api/entrance.h"

namespace ferry::controller {

// Everything that the API's port serves. It lives on the loop of `parts`.
class Router {
 public:
  Router(const ApiParts& parts, net::Monitoring monitoring)
      : parts_(parts), monitoring_(std::move(monitoring)) {}

  void handle(net::HttpRequest request, std::shared_ptr<net::HttpReply> reply);

 private:
  const ApiParts& parts_;
  const net::Monitoring monitoring_;
  Entrance entrance_{parts_.loop};
  const Time started_at_ = now();
};

}  // namespace ferry::controller
