#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace ferry::net {

using HttpFields = std::map<std::string, std::string, std::less<>>;

struct HttpTarget {
  std::string path;
  HttpFields query;
};

// Splits "/path?key=value&..." and undoes its percent-encoding.
Result<HttpTarget> parse_target(std::string_view target);

struct HttpRequest {
  std::string method;
  HttpTarget target;
  HttpFields headers;  // with names in lower case
  std::string body;
  // When its connection was accepted, or the last response on it began. A client needs the TLS
  // handshake or that response before it can send, so this holds however long the request took.
  Time sent_after;
};

struct HttpResponse {
  int status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  HttpFields headers;
};

// The way back to one request's client. Thread-safe, and harmless once the client has gone.
class HttpReply {
 public:
  virtual ~HttpReply() = default;

  // Either one call of this,
  virtual void send(HttpResponse response) = 0;
  // or any number of this, for a 200 without end. A client that falls far behind is cut off.
  virtual void stream(std::string content_type, std::string text) = 0;
  virtual void hang_up() = 0;
  // The request has a valid token, so no newcomer displaces it while it is being answered, unless
  // `holder` already keeps its share of the places. Only from within the server's handler.
  virtual void keep_place(const std::string& holder) = 0;

  virtual bool is_open() const = 0;
  // Whether the client has closed its end, which is_open() shows only after a write. It may have
  // closed just the half that sends. Only on the server's loop.
  virtual bool has_client_left() = 0;
};

}  // namespace ferry::net
