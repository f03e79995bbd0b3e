#include "wire/labels.h"

#include <gtest/gtest.h>

namespace ferry::wire {
namespace {

Labels labels_of(std::initializer_list<std::string> labels) {
  return {labels.begin(), labels.end()};
}

TEST(Labels, EveryTermMustHold) {
  const Labels labels = labels_of({"tier=db", "tiers=2"});
  const Labelled host{labels, "h1", "r0"};
  for (const char* selector : {"", "tier", "tier=db,rack=r0", "name!=h2", "gpu!=yes", "!gpu"}) {
    EXPECT_TRUE(check_selector(selector) && selects(selector, host)) << selector;
  }
  for (const char* selector : {"tie", "tier=d", "tier=db,rack=r1", "tier!=db", "!tier"}) {
    EXPECT_TRUE(check_selector(selector) && !selects(selector, host)) << selector;
  }
}

TEST(Labels, MalformedOnesAreRefused) {
  for (const char* selector : {",", "a,", "a=", "=b", "a==b", "!", "!a=b", "a = b"}) {
    EXPECT_FALSE(check_selector(selector)) << selector;
  }
  for (const char* label : {"", "a", "a=", "a!=b", "a=b,c", "name=x"}) {
    EXPECT_FALSE(check_labels(labels_of({label}))) << label;
  }
  EXPECT_FALSE(check_labels(labels_of({"a=1", "a=2"})));
}

}  // namespace
}  // namespace ferry::wire
