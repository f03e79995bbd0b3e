#include "core/fleet/observe/door.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "base/ids.h"
#include "wire/census.h"
#include "wire/disks.h"
#include "wire/labels.h"
#include "wire/machine.h"
#include "wire/packet.h"
#include "wire/seats.h"
#include "wire/texts.h"

namespace ferry::fleet {
namespace {

constexpr int kLongestList = 4096;  // of moves, outcomes or offers
constexpr int kMostImages = 16384;
// The leader compares each of a host's images with each of its moves.
constexpr int64_t kMostPairs = int64_t{kLongestList} * kLongestList;
constexpr size_t kMostImagesOfAGuest = 64;
constexpr int kMostProofs = 64;
constexpr uint64_t kMostPagesOfADomain = uint64_t{1} << 34;  // so that no sum overflows
constexpr int kMostRangeNumbers = 2 * 1024;
constexpr size_t kLongestPageMap = 128;
constexpr double kLargestNumber = 0x1p63;

Result<> check_images(const wire::Report& report) {
  std::map<std::string_view, std::set<uint64_t>> generations;
  for (const wire::GuestReport& image : report.guests()) {
    std::set<uint64_t>& own = generations[image.spec().vm()];
    if (!own.insert(image.generation()).second || own.size() > kMostImagesOfAGuest) {
      return fail("it lists one guest again and again");
    }
    if (image.proofs_size() > kMostProofs || image.seats_size() > wire::kMostHostNodes + 1 ||
        image.condition().domain().size() > wire::kMaxLiveDomainBytes) {
      return fail("it says too much of one guest");
    }
  }
  return {};
}

void shorten(wire::MigrationReport& side) {
  if (side.page_map().size() > kLongestPageMap) side.clear_page_map();
}

template <typename Number>
void shorten(google::protobuf::RepeatedField<Number>& ranges) {
  ranges.Truncate(std::min(ranges.size(), kMostRangeNumbers));
}

void mend(wire::VmSpec& spec) {
  if (spec.ByteSizeLong() > kLongestSpec) {
    spec.clear_labels();
    if (spec.has_machine()) spec.mutable_machine()->clear_needs();
    spec.clear_regions();
    spec.DiscardUnknownFields();
  }
  wire::make_texts_plain(spec);
}

// Every stored real number is an amount, a length of time or a date.
void mend_numbers(google::protobuf::Message& message) {
  using Field = google::protobuf::FieldDescriptor;
  const google::protobuf::Reflection& access = *message.GetReflection();
  std::vector<const Field*> fields;
  access.ListFields(message, &fields);
  for (const Field* field : fields) {
    if (field->type() == Field::TYPE_DOUBLE && !field->is_repeated()) {
      const double number = access.GetDouble(message, field);
      if (std::isnan(number) || number < 0 || number > kLargestNumber)
        access.ClearField(&message, field);
    } else if (field->type() == Field::TYPE_MESSAGE && !field->is_repeated()) {
      mend_numbers(*access.MutableMessage(&message, field));
    } else if (field->type() == Field::TYPE_MESSAGE && !field->is_map()) {
      for (int index = 0; index < access.FieldSize(message, field); ++index)
        mend_numbers(*access.MutableRepeatedMessage(&message, field, index));
    }
  }
}

// A host that lists its pools is taken to list all their copies too, so the two go together.
void admit_disks(wire::Report& report) {
  const auto is_sound_copy = [](const wire::DiskMark& mark) {
    return mark.ByteSizeLong() <= kLongestSpec && is_valid_name(mark.vm());
  };
  const auto is_sound_pool = [](const wire::DiskPool& pool) {
    return pool.ByteSizeLong() <= kLongestSpec && is_valid_name(pool.name());
  };
  if (std::max(report.pools_size(), report.disks_in_doubt_size()) > kLongestList ||
      !std::ranges::all_of(report.disks_in_doubt(), is_sound_copy) ||
      !std::ranges::all_of(report.pools(), is_sound_pool)) {
    report.clear_pools();
    report.clear_disks_in_doubt();
  }
  for (wire::GuestReport& image : *report.mutable_guests()) {
    const wire::LocalDisks& disks = image.condition().disks();
    if (image.condition().has_disks() && !(wire::has_files(disks) && wire::check_disks(disks))) {
      image.mutable_condition()->clear_disks();
    }
  }
}

}  // namespace

Result<> admit_report(wire::Report& report) {
  if (!is_valid_name(report.rack())) return fail("its rack has no valid name");
  if (auto labels = wire::check_labels(report.labels()); !labels) return labels;
  const int moves = std::max(report.migrations_size(), report.orphans_size());
  if (report.guests_size() > kMostImages || int64_t{report.guests_size()} * moves > kMostPairs ||
      std::max(moves, report.hypervisor().offers_size()) > kLongestList ||
      report.nodes_size() > wire::kMostHostNodes ||
      report.census().domains_size() > wire::kMostDomains ||
      report.census().identities_size() > wire::kMostIdentities ||
      report.census().storage_size() > kLongestList) {
    return fail("it lists more than a host can have");
  }
  for (int index = 0; index < report.census().domains_size(); ++index) {
    wire::Census::Domain& domain = *report.mutable_census()->mutable_domains(index);
    domain.set_pages(std::min(domain.pages(), kMostPagesOfADomain));
    if (domain.outline().size() > wire::kMaxMachineBytes) domain.clear_outline();
    domain.clear_pinned_cpus();
    if (domain.inspection().machine().ByteSizeLong() > wire::kMaxPacketBytes) {
      domain.mutable_inspection()->clear_machine();
    }
  }
  auto& outcomes = *report.mutable_outcomes();
  if (outcomes.size() > kLongestList)
    outcomes.DeleteSubrange(kLongestList, outcomes.size() - kLongestList);
  for (wire::Outcome& outcome : outcomes) {
    shorten(*outcome.mutable_missing_ranges());
    if (outcome.has_last_report()) shorten(*outcome.mutable_last_report());
  }
  for (wire::MigrationReport& side : *report.mutable_migrations()) shorten(side);
  if (report.past().ends_size() > kLongestList) report.mutable_past()->clear_ends();
  if (report.deaths_size() > kLongestList) report.clear_deaths();
  admit_disks(report);
  report.clear_term_proof();
  report.clear_counters();
  wire::make_texts_plain(report);
  return check_images(report);
}

bool mend_record(records::Record& record) {
  const std::string before = record.SerializeAsString();
  mend_numbers(record);
  if (record.has_host()) {
    records::Host& host = *record.mutable_host();
    if (!is_valid_name(host.rack())) host.clear_rack();
    for (std::string* text : {host.mutable_address(), host.mutable_level(),
                              host.mutable_patch_level(), host.mutable_hardware()}) {
      *text = wire::plain_text(*text);
    }
  } else if (record.has_vm()) {
    mend(*record.mutable_vm()->mutable_spec());
    record.mutable_vm()->set_reason(wire::plain_text(record.vm().reason()));
  } else if (record.has_migration()) {
    records::Migration& move = *record.mutable_migration();
    mend(*move.mutable_spec()->mutable_vm());
    if (!is_valid_name(move.spec().job())) move.mutable_spec()->clear_job();
    if (move.spec().ByteSizeLong() > kLongestSpec) move.DiscardUnknownFields();
    shorten(*move.mutable_view()->mutable_missing_ranges());
    if (std::cmp_greater(move.view().page_map_size(), kLongestPageMap))
      move.mutable_view()->clear_page_map();
    wire::make_texts_plain(move);
  }
  return record.SerializeAsString() != before;
}

}  // namespace ferry::fleet
