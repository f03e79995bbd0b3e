// A job whose rehearsal fits must complete if nothing goes wrong, however full its cell is.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "core/fleet/testing/rig.h"

namespace ferry::fleet::testing::full_cells {
namespace {

constexpr uint32_t kUnitMib = 64;
constexpr uint32_t kHostUnits = 16;

enum class Scene { kCalm, kElections, kPauses, kOtherJob, kLarge };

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
    if (rig_.job().state() == api::Job::completed) return "";
    for (const api::Event& event : rig_.events) {
      if (event.state() == "queued" || event.state() == "draining" || event.kind() == "job") {
        story_ += "\n" + event.message();
      }
    }
    return request + "\n" + story_ + "\n" + rig_.job().reason();
  }

 private:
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
    const std::string story = FullCell(seed, scene).run_job();
    EXPECT_TRUE(story.empty()) << "seed " << seed << ": " << story;
  }
}

TEST(FullCells, AJobWhoseRehearsalFitsCompletes) { run_jobs(Scene::kCalm, 200); }
TEST(FullCells, ItDoesSoThroughElections) { run_jobs(Scene::kElections, 100); }
TEST(FullCells, ItDoesSoThroughPauses) { run_jobs(Scene::kPauses, 100); }
TEST(FullCells, ItDoesSoBesideAnotherJob) { run_jobs(Scene::kOtherJob, 100); }
TEST(FullCells, ItDoesSoInACellTooLargeToRehearseEachStep) { run_jobs(Scene::kLarge, 100); }

}  // namespace
}  // namespace ferry::fleet::testing::full_cells
