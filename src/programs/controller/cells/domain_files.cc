#include "programs/controller/cells/domain_files.h"

#include <cstdlib>

#include "base/files.h"
#include "wire/domain_change.h"

namespace ferry::controller {
namespace {

constexpr const char* kLive = "domain.xml";
constexpr const char* kDefinition = "definition.xml";

}  // namespace

Result<std::shared_ptr<DomainFiles>> DomainFiles::write(const std::string& offer) {
  auto files = std::make_shared<DomainFiles>(offer);
  if (offer.empty()) return files;
  std::error_code shows_below;
  std::string folder = std::filesystem::temp_directory_path(shows_below) / "ferry-domain.XXXXXX";
  if (::mkdtemp(folder.data()) == nullptr) return fail_with_errno("can't make " + folder);
  files->folder_ = folder;
  const wire::DomainXml xml = wire::xml_in_offer(offer);
  for (const auto& [variable, name, text] :
       {std::tuple("FERRY_DOMAIN=", kLive, xml.live),
        std::tuple("FERRY_DEFINITION=", kDefinition, xml.definition)}) {
    if (text.empty()) continue;
    const std::string path = files->folder_ / name;
    if (Result<> saved = write_file(path, text, Readers::kOwner); !saved)
      return fail(saved.error());
    files->environment_.push_back(variable + path);
  }
  return files;
}

DomainFiles::~DomainFiles() {
  std::error_code ignored;
  if (!folder_.empty()) std::filesystem::remove_all(folder_, ignored);
}

Result<std::string> DomainFiles::changed_offer() const {
  if (offer_.empty()) return "";
  const auto live = read_file(folder_ / kLive);
  const auto definition = read_file_if_present(folder_ / kDefinition);
  if (!live || !definition) return fail(live ? definition.error() : live.error());
  const wire::DomainXml edited{*live, definition->value_or("")};
  if (edited == wire::xml_in_offer(offer_)) return "";
  return wire::change_offer(offer_, edited);
}

}  // namespace ferry::controller
