#include "wire/domain_names.h"

#include <fmt/format.h>

#include <cctype>
#include <pugixml.hpp>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/ids.h"
#include "wire/texts.h"

namespace ferry::wire {
namespace {

constexpr size_t kLongestDomainName = 99;  // a census cuts names at 100
constexpr size_t kBytesKept = 48;

// It becomes a file's name and a program's argument, and may come from another host. The suffix is
// that of a keeper's socket.
bool can_be_taken(std::string_view name) {
  return !name.empty() && name.size() <= kLongestDomainName && name.front() != '-' &&
         name.front() != '.' && name.find('/') == std::string_view::npos &&
         !name.ends_with("+own-ram") && plain_text(name) == name;
}

}  // namespace

std::string guest_name_for(std::string_view domain) {
  if (is_valid_name(domain) || !can_be_taken(domain)) return std::string(domain);
  std::string kept(domain.substr(0, kBytesKept));
  for (char& each : kept) {
    const bool is_allowed =
        std::isalnum(static_cast<unsigned char>(each)) != 0 || each == '-' || each == '.';
    if (!is_allowed) each = '_';
  }
  return fmt::format("{}-{:012x}", kept, XXH3_64bits(domain.data(), domain.size()) >> 16U);
}

void note_domain_name(std::string_view domain, VmSpec& guest) {
  if (domain != guest.name() && guest_name_for(domain) == guest.name()) {
    guest.set_domain_name(std::string(domain));
  }
}

std::string name_in_xml(const std::string& xml) {
  pugi::xml_document document;
  document.load_string(xml.c_str());
  return document.child("domain").child_value("name");
}

std::string name_in_qemus_option(std::string_view value) {
  constexpr std::string_view kPrefix = "guest=";
  std::string name;
  for (size_t at = kPrefix.size(); value.starts_with(kPrefix) && at < value.size(); ++at) {
    if (value[at] == ',') {
      ++at;
      if (at == value.size() || value[at] != ',') break;
    }
    name += value[at];
  }
  return name;
}

}  // namespace ferry::wire
