#include "io/net/monitoring.h"

namespace ferry::net {

std::optional<HttpResponse> Monitoring::answer(const HttpRequest& request) const {
  if (request.method != "GET") return std::nullopt;
  const std::string& path = request.target.path;
  if (path == "/metrics") {
    return HttpResponse{.content_type = "text/plain; version=0.0.4", .body = metrics()};
  }
  if (path == "/healthz") return HttpResponse{.body = "alive\n"};
  if (path != "/readyz") return std::nullopt;
  const Result<> ready = readiness();
  if (!ready) return HttpResponse{.status = 503, .body = ready.error() + "\n"};
  return HttpResponse{.body = "ready\n"};
}

Result<std::unique_ptr<HttpServer>> serve_monitoring(EventLoop& loop, std::string address,
                                                     Monitoring monitoring) {
  return HttpServer::open(
      loop, {.address = std::move(address)},
      [monitoring = std::move(monitoring)](const HttpRequest& request, const auto& reply) {
        reply->send(monitoring.answer(request).value_or(
            HttpResponse{.status = 404, .body = "try /metrics, /healthz or /readyz\n"}));
      });
}

}  // namespace ferry::net
