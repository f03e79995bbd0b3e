#include "programs/store_member/statuses.h"

#include <future>

#include "programs/cli/client/http.h"

namespace ferry::store_member {

std::vector<MemberStatus> ask_for_statuses(const StoreSettings& settings, Detail detail) {
  const bool with_log = detail == Detail::kWithLog;
  std::vector<std::future<Result<HttpResponse>>> answers;
  for (const auto& member : settings.members) {
    answers.push_back(
        std::async(std::launch::async, fetch,
                   HttpRequest{.url = member.url(kStatusPortOffset) + (with_log ? "/log" : "/"),
                               .ca_file = settings.tls_dir / "ca.pem",
                               .identity = settings.tls_dir,
                               .silence_limit = with_log ? 10s : 1s}));
  }
  std::vector<MemberStatus> statuses;
  for (size_t index = 0; index < answers.size(); ++index) {
    const auto answer = answers[index].get();
    MemberStatus reported;
    if (answer && reported.ParseFromString(answer->body) &&
        reported.name() == settings.members[index].name) {
      statuses.push_back(reported);
    }
  }
  return statuses;
}

}  // namespace ferry::store_member
