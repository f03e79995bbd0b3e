#pragma once

#include <fcntl.h>

#include <boost/json.hpp>

#include "programs/qemu/links/qmp.h"

namespace ferry::qemu {

// What a log asks of QEMU's monitor, for tests. They write its stream themselves.
struct TestingQemu {
  using object = boost::json::object;

  Result<Json> obey(const std::string& command, const Json& arguments, int fd) {
    if (command == "query-version") return Json{{"qemu", {{"major", major}}}};
    if (command == "query-kvm") return Json{{"enabled", has_kvm}};
    if (command == "query-memdev") return Json(backends);
    if (command == "human-monitor-command")
      return Json("Block Name  PSize  Offset\r\n" + largest_block);
    if (command == "query-status") return Json{{"status", "running"}};
    if (command == "query-migrate") return Json(migration);
    if (command == "query-migrate-parameters") return Json(parameters);
    if (command == "query-migrate-capabilities") {
      boost::json::array all;
      for (const auto& each : capabilities) {
        all.push_back(object{{"capability", each.key()}, {"state", each.value()}});
      }
      return Json(all);
    }
    if (command == "migrate-set-capabilities") {
      if (migration["status"] == "active") return fail("There's a migration process in progress");
      for (const Json& each : items_at(arguments, "/capabilities")) {
        capabilities[text_at(each, "/capability")] = flag_at(each, "/state");
      }
    } else if (command == "migrate-set-parameters" && arguments.is_object()) {
      for (const auto& each : arguments.get_object()) parameters[each.key()] = each.value();
    } else if (command == "blockdev-add") {
      has_ballast = true;
    } else if (command == "blockdev-del" && !std::exchange(has_ballast, false)) {
      return fail("Failed to find node");
    } else if (command == "getfd") {
      stream = Fd(::fcntl(fd, F_DUPFD_CLOEXEC, 0));
    } else if (command == "stop") {
      on_stop();
    } else if (command == "migrate") {
      migration["status"] = "active";
    }
    return Json(object());
  }

  int major = 10;
  bool has_kvm = true;
  boost::json::array backends = boost::json::array(1, object{{"id", "pc.ram"}});
  std::string largest_block = "pc.ram  4 KiB  0x0000000000000000 0x2000000\r\n";
  bool has_ballast = false;
  object capabilities{{"events", true},         {"xbzrle", false},
                      {"return-path", false},   {"switchover-ack", false},
                      {"dirty-bitmaps", false}, {"auto-converge", false}};
  object parameters{{"max-bandwidth", 1000}, {"downtime-limit", 250}, {"tls-creds", ""}};
  object migration;
  Fd stream;
  std::function<void()> on_stop = [] {};
  Qmp monitor{Fd(), [this](const std::string& text, int fd) {
                const Json request = boost::json::parse(text);
                const Result<Json> answer =
                    obey(text_at(request, "/execute"), json_at(request, "/arguments"), fd);
                return boost::json::serialize(answer
                                                  ? object{{"return", *answer}}
                                                  : object{{"error", {{"desc", answer.error()}}}});
              }};
};

}  // namespace ferry::qemu
