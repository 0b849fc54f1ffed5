#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/tasks/job_support.h"
#include "coordinator/tasks/retry_budget.h"
#include "coordinator/tasks/task_group.h"
#include "record/tally.h"

// Divides the reading of a dataset among its holders, for verify and export.
namespace pipesort::coordinator {

// Returns the nonempty sections of `manifest` in record order, with all their replicas. What has to be rebuilt from
// parity is divided into several, so that workers share it.
std::vector<pb::Section> list_sections(const pb::Manifest& manifest, const WorkerMap& workers);

// Returns the sections that each of `readers`, which must be live, should read. A file that the worker holds lists only
// that replica, so that a bad replica fails the task and gets recorded instead of being hidden by failover. A file
// without a usable replica lists none, and is rebuilt from parity. Throws Error if that is impossible.
std::map<std::string, std::vector<pb::Section>> assign_sections(const ManifestPointer& manifest,
                                                                std::vector<pb::Section> sections,
                                                                const WorkerMap& workers,
                                                                const std::set<std::string>& readers);

// The same, but `choose_reader` decides. It gets each section with its usable replicas.
std::map<std::string, std::vector<pb::Section>> prepare_sections(
    const ManifestPointer& manifest, std::vector<pb::Section> sections, const WorkerMap& workers,
    const std::function<std::string(const pb::Section&)>& choose_reader);

// Adds `sections` to `destination`, which is a field of `spec`, and the holders' addresses to `spec`.
void add_sections(pb::DatasetTaskSpec& spec, google::protobuf::RepeatedPtrField<pb::Section>& destination,
                  const std::vector<pb::Section>& sections, const WorkerMap& workers);

// Records the failed tasks among `outcomes`, and returns whether there are any. A bad replica is not charged to
// `retries`, because it is never read again.
bool record_read_failures(JobContext& context, RetryBudget& retries, const TaskOutcomes& outcomes);

// Throws ProofError unless the record counts, and if `has_checksum` the checksums, are equal.
void compare_tallies(const std::string& subject, const record::Tally& actual, const std::string& reference,
                     const record::Tally& expected, bool has_checksum);

}  // namespace pipesort::coordinator
