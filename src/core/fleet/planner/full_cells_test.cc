// A job whose rehearsal fits must complete if nothing goes wrong, however full its cell is.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::full_cells {
namespace {

constexpr uint32_t kUnitMib = 64;
constexpr uint32_t kHostUnits = 16;

enum class Scene { kCalm, kElections, kPauses, kOtherJob, kLarge, kTwoJobs };

class FullCell {
 public:
  FullCell(uint64_t seed, Scene scene)
      : scene_(scene), dice_(seed), rig_(one_of({2, 3}), 2, kHostUnits * kUnitMib, {}, seed) {
    if (scene == Scene::kLarge) rig_.settings().most_to_look_ahead = 0;
    google::protobuf::TextFormat::ParseFromString(
        R"(policies { name: 'db' selector: 'tier=db' keep_spread: true }
           policies { name: 'prod' selector: 'tier=prod' never_canary: true })",
        &rules_);
    scene == Scene::kLarge ? elect() : rig_.cell->set_rules(rules_);
    for (auto& [name, host] : rig_.hosts.hosts) {
      host.self.add_labels(one_of({"disk=ssd", "disk=ssd", "disk=hdd"}));
      host.self.add_labels(dice_() % 4 == 0 ? "hardware=b" : "hardware=a");
      names_.push_back(name);
      story_ += fmt::format("{} {}\n", name, fmt::join(host.self.labels(), " "));
    }
    rig_.run(1s);
  }

  // Returns what went wrong, if anything.
  std::string run_job() {
    std::string request = fmt::format(
        "kind: rolling hosts: 'all' patch_level: 'new' canary_hosts: 1 soak_s: {} "
        "max_hosts_down: {}",
        one_of({1, 10}), one_of({1, 2}));
    const size_t evacuated = one_of({0, 0, 0, 0, 1, 2});
    if (evacuated > 0) request.clear();
    for (size_t index = 0; index < evacuated; ++index) {
      request += fmt::format("hosts: '{}' ", names_[index * one_of({1, 2})]);
    }
    fill(kHostUnits * std::max<size_t>(evacuated, 1) + one_of({0, 2, 6}));
    api::Plan plan;
    while (!(plan = rig_.submit(request + " dry_run: true").plan()).fits()) {
      rig_.command("delete_vm: '" + guests_.back() + "'");
      guests_.pop_back();
      rig_.run(2s);
    }
    for (const std::string& name : guests_) story_ += name + "@" + rig_.vm(name).host() + " ";
    for (const api::Plan::Move& move : plan.moves()) {
      story_ += fmt::format("\nplanned {} {} {}", move.vm(), move.source(), move.destination());
    }
    rig_.events.clear();
    rig_.submit(request);
    if (scene_ == Scene::kOtherJob && !guests_.empty()) {
      rig_.submit("kind: migrate not_before: 1e12 vm: '" + guests_.front() + "'", "other");
    }
    const auto has_ended = [&] { return rig_.job().ended_at() > 0; };
    for (const Time end = rig_.now + 50s * names_.size() * (scene_ == Scene::kCalm ? 1 : 3);
         rig_.now < end;) {
      const Duration calm = Rig::kStep * (1 + dice_() % one_of({20, 200, 600}));
      if (rig_.run_until(has_ended, std::min<Duration>(calm, end - rig_.now))) break;
      disturb();
    }
    return rig_.job().state() == api::Job::completed ? "" : tell(request);
  }

  // The second job comes a little later, and only if its own rehearsal fits.
  std::string run_two_jobs() {
    std::ranges::shuffle(names_, dice_);
    std::vector<std::string> requests;
    size_t spare_units = one_of({0, 2, 6});
    for (size_t first : {size_t{0}, names_.size() / 2}) {
      const bool rolls = dice_() % 2 == 0;
      std::string& request = requests.emplace_back(
          rolls ? "kind: rolling patch_level: 'new' canary_hosts: 1 soak_s: 1 " : "");
      for (size_t index = 0; index < (rolls ? names_.size() / 2 : 1); ++index) {
        request += fmt::format("hosts: '{}' ", names_[first + index]);
      }
      spare_units += !rolls || first == 0 || !requests[0].starts_with("kind") ? kHostUnits : 0;
    }
    fill(spare_units);
    const auto fits = [&](size_t job) {
      return rig_.submit(requests[job] + " dry_run: true", "dry").plan().fits();
    };
    while (!fits(0) || !fits(1)) {
      rig_.command("delete_vm: '" + guests_.back() + "'");
      guests_.pop_back();
      rig_.run(2s);
    }
    for (const std::string& name : guests_) story_ += name + "@" + rig_.vm(name).host() + " ";
    rig_.events.clear();
    rig_.submit(requests[0]);
    rig_.run(Rig::kStep * one_of({0, 4, 20, 60}));
    std::vector<std::string> ids{"job"};
    if (fits(1)) rig_.submit(requests[1], ids.emplace_back("other"));
    const auto has_ended = [&](const std::string& id) { return rig_.job(id).ended_at() > 0; };
    rig_.run_until([&] { return std::ranges::all_of(ids, has_ended); }, 100s * names_.size());
    const auto has_completed = [&](const std::string& id) {
      return rig_.job(id).state() == api::Job::completed;
    };
    if (std::ranges::all_of(ids, has_completed)) return "";
    return tell(requests[0] + "\n" + requests[1]) + "\n" + rig_.job(ids.back()).ShortDebugString();
  }

 private:
  std::string tell(const std::string& request) {
    for (const api::Event& event : rig_.events) {
      if (event.state() == "queued" || event.state() == "draining" || event.kind() == "job") {
        story_ += "\n" + event.message();
      }
    }
    return request + "\n" + story_ + "\n" + rig_.job().reason();
  }

  template <typename Value>
  Value one_of(std::initializer_list<Value> values) {
    return values.begin()[dice_() % values.size()];
  }

  void elect() {
    rig_.elect();
    rig_.cell->set_rules(rules_);
  }

  void disturb() {
    if (scene_ == Scene::kElections) elect();
    if (scene_ != Scene::kPauses) return;
    rig_.command("pause_job: 'job'");
    rig_.run(1s);
    rig_.command("resume_job: 'job'");
  }

  void fill(size_t spare_units) {
    size_t free_units = kHostUnits * names_.size();
    const bool is_plain = dice_() % 10 < 4;
    for (int index = 0; index < 200; ++index) {
      const size_t units = one_of({1, 2, 2, 3, 4, 4, 6, 8, 8, 12});
      const std::string tier =
          is_plain ? "web" : one_of({"web", "web", "ssd", "db", "pair", "prod"});
      const std::string group = tier == "db" || tier == "pair" ? tier + one_of({"0", "1"}) : "";
      const std::string name = fmt::format("v{}-{}-{}", index, units, group.empty() ? tier : group);
      if (free_units < spare_units + units) continue;
      const api::Reply reply = rig_.command(fmt::format(
          "create_vm {{ id: '{}' host: '{}' memory_mib: {} labels: 'tier={}' host_selector: '{}' "
          "anti_affinity: '{}' }}",
          name, names_[dice_() % names_.size()], units * kUnitMib, tier,
          tier == "ssd" ? "disk=ssd" : "", group));
      if (!reply.has_vm()) continue;
      guests_.push_back(name);
      free_units -= units;
    }
    rig_.run(2s);
  }

  const Scene scene_;
  std::mt19937_64 dice_;
  Rig rig_;
  api::Rules rules_;
  std::vector<std::string> names_;
  std::vector<std::string> guests_;
  std::string story_;
};

// With --gtest_repeat, each run takes the next seeds.
void run_jobs(Scene scene, uint64_t seeds) {
  static std::map<Scene, uint64_t> runs;
  const uint64_t first = seeds * runs[scene]++;
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    FullCell cell(seed, scene);
    const std::string story = scene == Scene::kTwoJobs ? cell.run_two_jobs() : cell.run_job();
    EXPECT_TRUE(story.empty()) << "seed " << seed << ": " << story;
  }
}

TEST(FullCells, AJobWhoseRehearsalFitsCompletes) { run_jobs(Scene::kCalm, 200); }
TEST(FullCells, ItDoesSoThroughElections) { run_jobs(Scene::kElections, 100); }
TEST(FullCells, ItDoesSoThroughPauses) { run_jobs(Scene::kPauses, 100); }
TEST(FullCells, ItDoesSoBesideAnotherJob) { run_jobs(Scene::kOtherJob, 100); }
TEST(FullCells, TwoJobsDoSoTogether) { run_jobs(Scene::kTwoJobs, 100); }
TEST(FullCells, ItDoesSoInACellTooLargeToRehearseEachStep) { run_jobs(Scene::kLarge, 100); }

}  // namespace
}  // namespace ferry::fleet::testing::full_cells
