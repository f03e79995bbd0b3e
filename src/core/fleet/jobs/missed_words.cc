#include "core/fleet/jobs/missed_words.h"

#include <ranges>

#include "core/fleet/jobs/forgotten.h"
#include "core/fleet/observe/observer.h"
#include "wire/labels.h"

namespace ferry::fleet {
namespace {

using Missed = wire::Standing::Missed;

constexpr size_t kKeepers = 3;
constexpr size_t kKeepersBelieved = 2;
constexpr int kMostWords = 1000;
constexpr size_t kMostBytesOfLosses = 16 * kKiB;  // they are in all orders to a keeper

bool recall_loss(Model& model, const Missed& word, bool is_believed) {
  const wire::Past::End& end = word.loss();
  const Host* host = find(model.hosts(), word.host());
  if (host == nullptr || model.deletions->contains(end.vm())) return true;
  if (is_believed) Observer(model).recall_loss(*host, end);
  const Vm* vm = find(model.vms(), end.vm());
  return vm ? vm->status->recorded.is_proven || vm->status->runs_whole : is_believed;
}

// A keeper may have been away while the guest was deleted. Only the cell that had the loss would
// know that, and a store that has not been replaced knows better than any keeper.
bool is_outdated(const Model& model, const Missed& word) {
  return word.has_loss() &&
         (word.store() == model.leadership.store || word.cell() != model.leadership.cell.value);
}

// Returns whether the store now has that word, or a later one.
bool carry_out(Model& model, const Missed& word, bool is_believed) {
  if (word.has_loss()) return recall_loss(model, word, is_believed);
  if (!word.has_relabelling()) {
    const Host* host = find(model.hosts(), word.host());
    if (host && is_believed) recall_closing(model, *host, word.closed_at());
    return host && host->intent->closed_at >= word.closed_at();
  }
  const wire::Relabelling& change = word.relabelling();
  const Vm* vm = find(model.vms(), change.vm());
  if (vm == nullptr) return model.deletions->contains(change.vm());
  if (is_believed && change.at() > vm->intent->relabelled_at) {
    Observer(model).relabel(*vm, change.labels());
    model.edit(*vm).relabelled_at = change.at();
    model.recheck_orders(vm->host());
  }
  return vm->intent->relabelled_at >= change.at();
}

void settle_told_words(Model& model) {
  std::erase_if(model.missed_words.told, [&](const auto& entry) {
    return carry_out(model, entry.second.word, entry.second.by.size() >= kKeepersBelieved);
  });
}

void add_words_missed_by(const Host& host, wire::Standing& all) {
  if (host.holds().outlast_a_patch() && host.intent->closed_at > host.report->closed_at()) {
    Missed& word = *all.add_missed();
    word.set_host(host.name());
    word.set_closed_at(host.intent->closed_at);
  }
  for (const Vm* vm : *host.vms) {
    if (vm->intent->relabelled_at == 0 || !vm->status->is_alive()) continue;
    const wire::GuestReport* image = host.image(vm->id, vm->status->recorded.generation);
    if (image && image->relabelled_at() >= vm->intent->relabelled_at) continue;
    *all.add_missed()->mutable_relabelling() = relabelling_of(*vm);
  }
}

// Those that their own hosts can't tell of come first.
void add_losses(const Model& model, wire::Standing& all) {
  size_t bytes = 0;
  for (const bool its_host_tells : {false, true}) {
    for (const Vm* vm : model.totals->troubled) {
      if (!is_proven_lost(*vm)) continue;
      const Host& host = vm->host();
      const bool tells =
          host.status->reachable && std::ranges::count(host.report->deaths(), vm->id) > 0;
      if (tells != its_host_tells) continue;
      Missed& word = *all.add_missed();
      word.set_host(host.name());
      *word.mutable_loss() = end_of(*vm);
      word.set_store(model.leadership.store);
      word.set_cell(model.leadership.cell.value);
      bytes += word.ByteSizeLong();
      if (bytes > kMostBytesOfLosses) return;
    }
  }
}

}  // namespace

void hear_missed_words(Model& model, const Host& keeper) {
  for (const Missed& word :
       keeper.report->past().standing().missed() | std::views::take(kMostWords)) {
    const wire::Relabelling& change = word.relabelling();
    if (!Observer(model).is_dated(change.labels(), change.at())) continue;
    if (is_outdated(model, word)) continue;
    Model::MissedWords::Told& told = model.missed_words.told[word.SerializeAsString()];
    told.word = word;
    told.by.insert(keeper.name());
    *model.missed_words.to_keep[keeper.name()].add_missed() = word;
  }
  settle_told_words(model);
}

void tend_missed_words(Model& model) {
  settle_told_words(model);
  wire::Standing all;
  std::vector<std::string> keepers;
  bool is_any_away = false;
  for (const auto& [name, host] : model.hosts()) {
    is_any_away |= !host.status->reachable;
    if (!host.status->reachable) {
      add_words_missed_by(host, all);
    } else if (keepers.size() < kKeepers) {
      keepers.push_back(name);
    }
  }
  add_losses(model, all);
  if (!is_any_away) model.missed_words.told.clear();

  std::map<std::string, wire::Standing> to_keep;
  if (auto& words = *all.mutable_missed(); !words.empty()) {
    std::stable_partition(words.pointer_begin(), words.pointer_end(),
                          [](const Missed* word) { return !word->has_relabelling(); });
    while (words.size() > kMostWords) words.RemoveLast();
    for (const std::string& name : keepers) to_keep[name] = all;
  }
  for (const auto& [bytes, told] : model.missed_words.told) {
    for (const std::string& name : told.by) *to_keep[name].add_missed() = told.word;
  }
  const auto recheck = [&](const auto& these, const auto& others) {
    for (const auto& [name, words] : these) {
      const auto other = others.find(name);
      if (other != others.end() && other->second.SerializeAsString() == words.SerializeAsString())
        continue;
      if (const Host* host = find(model.hosts(), name)) model.recheck_orders(*host);
    }
  };
  recheck(to_keep, model.missed_words.to_keep);
  recheck(model.missed_words.to_keep, to_keep);
  model.missed_words.to_keep = std::move(to_keep);
}

}  // namespace ferry::fleet
