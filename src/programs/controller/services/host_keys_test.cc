#include "programs/controller/services/host_keys.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/files.h"

namespace ferry::controller {
namespace {

class HostKeysTest : public testing::Test {
 protected:
  ~HostKeysTest() override { std::filesystem::remove_all(folder); }

  void write(const char* name, const std::string& text) {
    ASSERT_TRUE(write_file(folder / name, text, Readers::kOwner));
  }

  const std::filesystem::path folder = testing::TempDir() + "keys-" + std::to_string(::getpid());
};

TEST_F(HostKeysTest, TheFirstReportAfterARevocationIsRefused) {
  const std::chrono::days lifetime(30);
  const auto authority = net::Certificate::self_signed({"authority", {}, true, lifetime});
  const auto own = authority.issue({"controller:c0", {}, false, lifetime});
  write("ca.pem", authority.certificate_pem());
  write("cert.pem", own.certificate_pem());
  write("key.pem", own.key_pem());
  OwnConcerns concerns;
  HostKeys keys("c0", concerns);
  ASSERT_TRUE(keys.load_certificates(folder));

  HostKeys::Session session{"h0", authority.issue({"host:h0", {}, false, lifetime})};
  ASSERT_TRUE(keys.check_session(session));
  keys.set_revoked({session.key});
  EXPECT_FALSE(keys.check_session(session));
}

}  // namespace
}  // namespace ferry::controller
