#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/result.h"
#include "base/units.h"
#include "io/net/event_loop.h"
#include "io/net/http.h"
#include "io/net/tls.h"

namespace ferry::net {

// HTTP/1.1, with a bound on everything that a client can make it hold.
class HttpServer {
 public:
  struct Options {
    std::string address;
    // If set, HTTPS. It outlives the server.
    const Credentials* credentials = nullptr;
    // One more displaces an old connection that is idle or has shown no credentials.
    size_t max_connections = 32;
    size_t max_body_bytes = 4 * kKiB;
    // For a whole request to arrive, or a whole response to leave.
    Duration patience = 30s;
    // Whether clients need a certificate. Its authority may be an intermediate, as the store's is.
    bool mutual = false;
    size_t places_of_a_holder = SIZE_MAX;
  };

  // Runs on the loop's thread, and never after the destructor has returned.
  using Handler = std::function<void(HttpRequest, std::shared_ptr<HttpReply>)>;

  static Result<std::unique_ptr<HttpServer>> open(EventLoop& loop, Options options,
                                                  Handler handler);
  virtual ~HttpServer() = default;

  virtual uint16_t port() const = 0;
};

}  // namespace ferry::net
