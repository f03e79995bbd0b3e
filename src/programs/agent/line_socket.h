#pragma once

#include <string_view>

#include "io/net/reactor.h"

namespace ferry::agent {

// On the reactor's thread: hands each line that arrives on a local stream socket to `on_line`,
// until the peer hangs up or sends too long a line. Then the socket is let go.
void read_lines(net::Reactor& reactor, const std::shared_ptr<Fd>& socket,
                std::function<void(std::string_view)> on_line, net::Reactor::Task on_close);

// Adds the newline. Waits a second at most for a peer that doesn't read.
void write_line(const Fd& socket, std::string line);

}  // namespace ferry::agent
