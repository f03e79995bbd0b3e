#include "programs/controller/services/rules_file.h"

#include <google/protobuf/util/json_util.h>

#include "base/files.h"
#include "core/fleet/rules.h"

namespace ferry::controller {

Result<> RulesFile::load(const std::filesystem::path& file) {
  if (file.empty()) return {};
  const Result<std::string> text = read_file(file);
  if (!text) return fail(text.error());
  api::Rules rules;
  if (const auto parsed = google::protobuf::util::JsonStringToMessage(*text, &rules);
      !parsed.ok()) {
    return fail(file.string() + ": " + std::string(parsed.message()));
  }
  if (const Result<> valid = fleet::check_rules(rules); !valid) {
    return fail(file.string() + ": " + valid.error());
  }
  const MutexLock lock(mutex_);
  rules_ = std::make_shared<const api::Rules>(std::move(rules));
  return {};
}

std::shared_ptr<const api::Rules> RulesFile::rules() const {
  const MutexLock lock(mutex_);
  return rules_;
}

}  // namespace ferry::controller
