#include "programs/controller/cells/stored_guests.h"

#include <gtest/gtest.h>

namespace ferry::controller {
namespace {

records::Record guest(const std::string& uid, const std::string& name) {
  records::Record record;
  record.mutable_vm()->mutable_spec()->set_vm(uid);
  record.mutable_vm()->mutable_spec()->set_name(name);
  return record;
}

TEST(StoredGuests, AGuestIsThereFromItsFirstWriteUntilItsErasureHasLanded) {
  StoredGuests stored;
  stored.begin_write({});
  stored.end_write();
  stored.note("vm/g-1", guest("g-1", "db"));
  EXPECT_FALSE(stored.bears_out("db", {}));
  stored.note("vm/g-1", guest("g-1", "db"));
  stored.end_write();
  stored.note("vm/g-1", {});
  EXPECT_FALSE(stored.bears_out("db", {}));
  EXPECT_FALSE(stored.bears_out("g-1", {}));
  EXPECT_TRUE(stored.bears_out("web", {}));
  stored.end_write();
  EXPECT_TRUE(stored.bears_out("db", {}));
  EXPECT_FALSE(stored.bears_out("g-1", {.was_deleted = true}));
}

TEST(StoredGuests, ANamesakeOutlastsTheOthersErasure) {
  StoredGuests stored;
  stored.note("vm/g-1", guest("g-1", "db"));
  stored.note("vm/g-2", guest("g-2", "db"));
  stored.note("vm/g-1", {});
  stored.begin_write({});
  stored.end_write();
  EXPECT_FALSE(stored.bears_out("db", {}));
}

TEST(StoredGuests, AHostIsAccountedForOnlyOnceThatIsStored) {
  StoredGuests stored;
  EXPECT_FALSE(stored.bears_out("db", {}));
  stored.begin_write({.unheard_host = "h1"});
  stored.end_write();
  stored.begin_write({});
  EXPECT_FALSE(stored.bears_out("db", {}));
  stored.end_write();
  EXPECT_TRUE(stored.bears_out("db", {}));
}

}  // namespace
}  // namespace ferry::controller
