#pragma once

#include <filesystem>

#include "base/result.h"
#include "wire/control.pb.h"

namespace ferry::agent {

// The file that keeps host::State. A host that can't record a new leader's term must refuse that
// leader, so saving may not depend on free room. The file therefore has a spare, and both are given
// their room once. A save overwrites the spare, and then swaps the two names in one step.
class StateFile {
 public:
  explicit StateFile(const std::filesystem::path& path)
      : path_(path), spare_(path.string() + ".spare") {}

  bool exists() const;
  // False until the second save, and after somebody has removed either file.
  bool has_its_room() const;
  Result<wire::Report> read() const { return read(path_); }
  // The state before the last save.
  Result<wire::Report> read_spare() const { return read(spare_); }
  Result<> save(const wire::Report& state) const;
  void remove() const;

 private:
  static Result<wire::Report> read(const std::filesystem::path& path);

  const std::filesystem::path path_;
  const std::filesystem::path spare_;
};

}  // namespace ferry::agent
