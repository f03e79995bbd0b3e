#include "programs/agent/outcome_files.h"

#include "base/files.h"

namespace ferry::agent {

std::vector<wire::Outcome> read_outcomes(const std::filesystem::path& folder) {
  std::vector<wire::Outcome> outcomes;
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(folder, ignored)) {
    if (file.path().filename() == kSignOfKeptPast) continue;
    wire::Outcome outcome;
    const Result<std::string> text =
        file.is_regular_file(ignored) || ignored ? read_file(file) : "";
    if (!text) continue;  // it may tell of a loss, and the next agent may be able to read it
    if (outcome.ParseFromString(*text) && outcome.id() == file.path().filename()) {
      outcomes.push_back(std::move(outcome));
    } else {
      std::filesystem::remove(file, ignored);
    }
  }
  return outcomes;
}

}  // namespace ferry::agent
