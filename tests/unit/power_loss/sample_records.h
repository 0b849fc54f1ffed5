#pragma once

#include <algorithm>
#include <fstream>
#include <random>

#include "power_loss/test_cluster.h"

namespace pipesort::power_loss {

// A file of seeded random records outside the recorded directory.
class SampleRecords {
 public:
  SampleRecords() {
    std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
    std::vector<std::string> records(3000, std::string(kRecordSize, '\0'));
    std::ofstream file(get_path());
    for (std::string& record : records) {
      std::ranges::generate(record, [&] { return static_cast<char>(random()); });
      file << record;
    }
    std::ranges::sort(records);
    for (const std::string& record : records) sorted_bytes_ += record;
  }

  std::filesystem::path get_path() const { return directory_.get_path() / "input"; }
  const std::string& get_sorted_bytes() const { return sorted_bytes_; }

 private:
  const TemporaryDirectory directory_;
  std::string sorted_bytes_;
};

}  // namespace pipesort::power_loss
