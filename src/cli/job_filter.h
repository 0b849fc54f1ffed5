#pragma once

#include <string>
#include <vector>

#include "cli/command.h"
#include "proto/api.pb.h"

namespace pipesort::cli {

// The options of `jobs`. A job is listed if it matches one value of each option that has values.
class JobFilter {
 public:
  // The object must outlive the parser.
  void add_options(Command command);

  // Returns the matching jobs of `list`, which is in order of submission, latest first.
  pb::JobList select_jobs(const pb::JobList& list) const;

 private:
  bool is_match(const pb::JobStatus& job) const;

  std::vector<std::string> states_;
  std::vector<std::string> kinds_;
  std::vector<std::string> datasets_;
  std::vector<std::string> submitters_;
  int max_job_count_ = INT32_MAX;
};

}  // namespace pipesort::cli
