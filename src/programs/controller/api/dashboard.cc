#include "programs/controller/api/dashboard.h"

namespace ferry::controller {
namespace {

std::string content_type_of(std::string_view path) {
  static const std::map<std::string_view, std::string> types{
      {".css", "text/css; charset=utf-8"},
      {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".png", "image/png"},
      {".svg", "image/svg+xml"},
      {".woff2", "font/woff2"},
  };
  for (const auto& [ending, type] : types) {
    if (path.ends_with(ending)) return type;
  }
  return "application/octet-stream";
}

}  // namespace

std::optional<net::HttpResponse> dashboard_file(const net::HttpRequest& request) {
  const std::string path = request.target.path == "/" ? "/index.html" : request.target.path;
  const auto file = dashboard_files().find(path);
  if (request.method != "GET" || file == dashboard_files().end()) return std::nullopt;
  return net::HttpResponse{
      .content_type = content_type_of(path),
      .body = std::string(file->second),
      .headers = {{"Cache-Control", "no-cache"},
                  {"Content-Security-Policy",
                   "default-src 'self' data:; script-src 'self'; style-src 'self' 'unsafe-inline'; "
                   "frame-ancestors 'none'"},
                  {"X-Content-Type-Options", "nosniff"}}};
}

}  // namespace ferry::controller
