#include "programs/controller/cells/domain_files.h"

#include <cstdlib>

#include "base/files.h"
#include "wire/domain_change.h"

namespace ferry::controller {
namespace {

constexpr const char* kLive = "domain.xml";
constexpr const char* kDefinition = "definition.xml";

}  // namespace

void DomainFiles::write(net::EventLoop& disk, const std::string& offer,
                        const std::function<void(Written)>& then) {
  const auto made = std::make_shared<DomainFiles>(disk, offer);
  if (offer.empty()) return then(made);
  disk.post([made, then] {
    const Result<> saved = made->save();
    then(saved ? Written(made) : fail(saved.error()));
  });
}

Result<> DomainFiles::save() {
  std::error_code error;
  std::string folder = std::filesystem::temp_directory_path(error) / "ferry-domain.XXXXXX";
  if (error) return fail("can't use the temporary folder: " + error.message());
  if (::mkdtemp(folder.data()) == nullptr) return fail_with_errno("can't make " + folder);
  folder_ = folder;
  const wire::DomainXml xml = wire::xml_in_offer(offer_);
  for (const auto& [variable, name, text] :
       {std::tuple("FERRY_DOMAIN=", kLive, xml.live),
        std::tuple("FERRY_DEFINITION=", kDefinition, xml.definition)}) {
    if (text.empty()) continue;
    const std::string path = folder_ / name;
    if (Result<> saved = write_file(path, text, Readers::kOwner); !saved)
      return fail(saved.error());
    environment_.push_back(variable + path);
  }
  return {};
}

DomainFiles::~DomainFiles() {
  if (folder_.empty()) return;
  disk_.post([folder = folder_] {
    std::error_code ignored;
    std::filesystem::remove_all(folder, ignored);
  });
}

void DomainFiles::read_changes(const std::function<void(Result<std::string>)>& then) const {
  if (offer_.empty()) return then(std::string());
  disk_.post([self = shared_from_this(), then] { then(self->changed_offer()); });
}

Result<std::string> DomainFiles::changed_offer() const {
  const auto live = read_file(folder_ / kLive);
  const auto definition = read_file_if_present(folder_ / kDefinition);
  if (!live || !definition) return fail(live ? definition.error() : live.error());
  const wire::DomainXml edited{*live, definition->value_or("")};
  if (edited == wire::xml_in_offer(offer_)) return "";
  return wire::change_offer(offer_, edited);
}

}  // namespace ferry::controller
