#pragma once

// Reading and changing libvirt's XML for a domain. Nothing here calls libvirt.

#include <cstdint>
#include <pugixml.hpp>
#include <string>
#include <vector>

#include "base/result.h"
#include "wire/machine.h"

namespace ferry::qemu {

// All that another host needs to make the same domain. As text, it is one part after the other.
struct Description {
  std::string live;
  std::string definition;  // for its next start; empty if the domain is transient
  std::string devices;     // <block-devices>, from identify_block_devices(); empty if it has none
  // <libvirt autostart=… lock-manager=…>, for what libvirt keeps outside the XML. Its attributes
  // are not in the digest, since version 0.3 neither writes nor reads them. The checkpoints within
  // it are, so a destination that would drop those refuses the VM.
  std::string outside;
  std::string facts;  // from SourceFacts::text(); only an offer has them. Not in the digest either
  // The source's own two XMLs, if the operator's command has changed them. The digest is of these.
  std::string offered;

  // All are written anew, without comments or entities, so that libvirt reads what we have read.
  static Result<Description> parse(const std::string& text);
  std::string text() const { return live + definition + devices + outside + facts; }
  std::string checkpoints() const;  // as in domain/checkpoints.h
  // Equal for two descriptions that differ only in the size of the balloon, or in security labels.
  // Both hosts of a move must get the same, whatever their versions.
  uint64_t digest() const;
  // The same, but it also leaves out all that the guest itself can change, such as its clock's
  // offset and its CD trays. Those come with the state of its devices.
  uint64_t digest_of_hosts_part() const;
  // What is to be started. An offer of 0.3's has its real CPU among the facts, if the source's
  // agent is newer, since the digest in its state is of the XML without it.
  Description with_real_cpu() const;
};

// Text that is not XML gives an empty document.
pugi::xml_document parse_xml(const std::string& text);
std::string to_text(pugi::xml_node node);
std::string escaped(const std::string& text);  // to stand between two tags
// The text of each element or attribute that the XPath finds.
std::vector<std::string> select(pugi::xml_node node, const char* xpath);
std::string select_one(pugi::xml_node node, const char* xpath);

// The domain as Ferry runs it: under ferry-emulator, confined as this host's libvirt sees fit, with
// its files' owners left alone, with its TPM's state kept, and with cache='none' on every writable
// disk that names no mode.
std::string under_ferry(const std::string& xml);
bool is_under_ferry(const std::string& xml);
// The same domain under the stock emulator. The rest of what under_ferry() did suits that too.
std::string without_ferry(const std::string& xml);
// Whether its <metadata> has the mark of domain/release.h, which under_ferry() removes.
bool is_released(const std::string& xml);
// One whose state libvirt erases if the domain ends while it is transient.
bool has_erasable_tpm(const std::string& xml);
using wire::uuid_of;
// The file of each domain in that text that has such variables.
std::vector<std::string> uefi_variables_of(const std::string& xml);
// Where libvirt keeps the state of its TPM. Empty if it has none.
std::string tpm_folder_of(const std::string& xml);
std::string tpm_file_of(const std::string& xml);

// libvirt's portable XML has the CPU that was asked for, and leaves out the backing files that
// libvirt found by itself. This takes both from its local XML. So a destination must give every
// feature that the VM really has, and opens the same chains, which are checked like other files.
std::string as_it_runs(const std::string& live, const std::string& local);

// The definition of a new domain: the XML that was `asked` for, with the identifiers that libvirt
// has drawn at random for the `live` one. All else is for each start to settle anew.
std::string first_definition(const std::string& live, const std::string& asked);

// The definition, but with each disk that has got another source between the two live XMLs, as by a
// snapshot. Like libvirt, this leaves a disk alone if the definition had not named its old source.
// The text is the same if there is no such disk.
std::string with_changed_disks(const std::string& definition, const std::string& earlier,
                               const std::string& live);

}  // namespace ferry::qemu
