#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <regex>

#include "power_loss/history_checker.h"
#include "power_loss/scenarios.h"

namespace pipesort::power_loss {
namespace {

namespace fs = std::filesystem;

std::vector<Scenario> list_scenarios() {
  std::vector<Scenario> scenarios = list_local_scenarios();
  for (const Scenario& scenario : list_cluster_scenarios()) scenarios.push_back(scenario);
  return scenarios;
}

// Records each scenario once.
HistoryChecker& get_checker(const Scenario& scenario) {
  static std::map<std::string, HistoryChecker> checkers;
  if (!checkers.contains(scenario.name)) checkers.emplace(scenario.name, scenario.record_history());
  return checkers.at(scenario.name);
}

// Returns each line of the program that asks for a sync, without those that only declare or pass on their `site`.
std::set<std::string> find_sync_sites() {
  const std::regex call(R"(\b(sync|submit_sync|sync_directory|fsync)\()");
  const std::regex exception(R"(^ *//|\b(sync_)?site\b)");
  std::set<std::string> sites;
  for (const fs::path& path : fs::recursive_directory_iterator(PIPESORT_SOURCE_DIRECTORY)) {
    if (path.extension() != ".cpp" && path.extension() != ".h") continue;
    std::ifstream file(path);
    int line_number = 0;
    for (std::string line; std::getline(file, line);) {
      ++line_number;
      if (line.find("sync") == std::string::npos || !std::regex_search(line, call) ||
          std::regex_search(line, exception))
        continue;
      sites.insert(fmt::format("{}:{}", path.filename().string(), line_number));
    }
  }
  return sites;
}

class PowerLossTest : public testing::TestWithParam<std::size_t> {};

TEST_P(PowerLossTest, GuaranteesHoldAtEveryCrashPoint) {
  HistoryChecker& checker = get_checker(list_scenarios().at(GetParam()));
  const std::optional<std::string> violation = checker.find_violation();
  EXPECT_FALSE(violation) << violation.value_or("");
  EXPECT_GT(checker.count_checked_images(), 0);
  fmt::print("crash_point_count={} image_count={}\n", checker.count_crash_points(), checker.count_checked_images());
}

INSTANTIATE_TEST_SUITE_P(Scenarios, PowerLossTest, testing::Range<std::size_t>(0, list_scenarios().size()),
                         [](const auto& parameter) { return list_scenarios().at(parameter.param).name; });

// A site that fails this test is either needless, or needs a scenario that states why it is there.
TEST(SyncSiteTest, RemovingAnyOneViolatesAGuarantee) {
  const std::set<std::string> sites = find_sync_sites();
  ASSERT_FALSE(sites.empty());
  const std::vector<Scenario> scenarios = list_scenarios();
  for (const std::string& site : sites) {
    // These syncs of a scratch file are timed, and store nothing. CalibrationTest needs them.
    if (site.starts_with("calibration.cpp:")) continue;
    const auto detecting = std::ranges::find_if(scenarios, [&](const Scenario& scenario) {
      HistoryChecker& checker = get_checker(scenario);
      return checker.list_sync_sites().contains(site) && checker.find_violation(site) && !checker.find_violation();
    });
    EXPECT_TRUE(detecting != scenarios.end()) << "no scenario needs the sync at " << site;
    if (detecting != scenarios.end()) fmt::print("site={} scenario={}\n", site, detecting->name);
  }
  // The search of the source has missed no site that ran.
  for (const Scenario& scenario : scenarios) {
    for (const std::string& site : get_checker(scenario).list_sync_sites()) {
      EXPECT_TRUE(site.empty() || site.starts_with("local_scenarios.cpp:") || sites.contains(site)) << site;
    }
  }
}

}  // namespace
}  // namespace pipesort::power_loss
