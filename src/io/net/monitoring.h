#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "io/net/http_server.h"

namespace ferry::net {

// What a program tells its monitoring. Both run on the server's loop.
struct Monitoring {
  std::function<std::string()> metrics;  // in Prometheus's text format
  std::function<Result<>()> readiness;

  // For /metrics, /healthz and /readyz; nothing for any other request.
  std::optional<HttpResponse> answer(const HttpRequest& request) const;
};

// Serves just those three, in plain HTTP.
Result<std::unique_ptr<HttpServer>> serve_monitoring(EventLoop& loop, std::string address,
                                                     Monitoring monitoring);

}  // namespace ferry::net
