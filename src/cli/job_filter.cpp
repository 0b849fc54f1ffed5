#include "cli/job_filter.h"

#include <algorithm>

#include "cli/argument_parsers.h"
#include "coordinator/leader/job_descriptor.h"
#include "util/error.h"

namespace pipesort::cli {
namespace {

std::vector<std::string> list_state_names() {
  std::vector<std::string> names(pb::JobStatus::State_ARRAYSIZE);
  for (int state = 0; state < pb::JobStatus::State_ARRAYSIZE; ++state) names[state] = pb::JobStatus::State_Name(state);
  return names;
}

std::vector<std::string> list_kind_names() {
  const google::protobuf::OneofDescriptor& kinds = *pb::JobRequest::descriptor()->FindOneofByName("kind");
  std::vector<std::string> names(kinds.field_count());
  for (int index = 0; index < kinds.field_count(); ++index) names[index] = kinds.field(index)->name();
  return names;
}

void add_choices(Command command, const std::string& name, const std::string& value_name,
                 const std::vector<std::string>& choices, std::vector<std::string>& target) {
  const std::string list = fmt::format("{}", fmt::join(choices, ", "));
  const auto add_value = [choices, list, &target](const std::string& value) {
    if (std::ranges::count(choices, value) == 0) throw InvalidInputError("{:?} is not one of {}", value, list);
    target.push_back(value);
  };
  command.add_option(name, value_name, "One of " + list + "; repeatable", add_value).allow_repeats();
}

bool accepts_value(const std::vector<std::string>& values, const std::string& value) {
  return values.empty() || std::ranges::count(values, value) > 0;
}

}  // namespace

void JobFilter::add_options(Command command) {
  add_choices(command, "--state", "STATE", list_state_names(), states_);
  add_choices(command, "--kind", "KIND", list_kind_names(), kinds_);
  command.add_strings("--dataset", "NAME", "Only jobs that read or write this dataset; repeatable", datasets_);
  command.add_strings("--submitted-by", "CLIENT", "Only jobs of this client; repeatable", submitters_);
  command.add_option("--limit", "N", "Only the N latest matching jobs", [this](const std::string& value) {
    max_job_count_ = static_cast<int>(make_range_parser(1, INT32_MAX)(value));
  });
}

bool JobFilter::is_match(const pb::JobStatus& job) const {
  const coordinator::RequestNames names = coordinator::get_request_names(job.request());
  return accepts_value(states_, pb::JobStatus::State_Name(job.state())) && accepts_value(kinds_, job.kind()) &&
         accepts_value(submitters_, job.submitted_by()) &&
         (accepts_value(datasets_, names.output) ||
          std::ranges::find_first_of(names.inputs, datasets_) != names.inputs.end());
}

pb::JobList JobFilter::select_jobs(const pb::JobList& list) const {
  pb::JobList matches;
  for (auto job = list.jobs().rbegin(); job != list.jobs().rend() && matches.jobs_size() < max_job_count_; ++job) {
    if (is_match(*job)) *matches.add_jobs() = *job;
  }
  return matches;
}

}  // namespace pipesort::cli
