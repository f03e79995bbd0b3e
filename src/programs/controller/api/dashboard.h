#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "io/net/http.h"

namespace ferry::controller {

// The files by their paths, such as "/index.html". web/CMakeLists.txt generates this function.
const std::map<std::string_view, std::string_view>& dashboard_files();

// The dashboard's files hold no secrets, so they are served without a token.
std::optional<net::HttpResponse> dashboard_file(const net::HttpRequest& request);

}  // namespace ferry::controller
