#pragma once

#include "coordinator/core/job.h"

namespace pipesort::coordinator {

// The further services that an import needs.
class ImportJobContext : public virtual JobContext {
 public:
  // See ExportRegistry.
  virtual std::set<std::uint64_t> list_changing_export_ids() const = 0;

  // See the fields of JobRecord with these names.
  virtual const google::protobuf::RepeatedPtrField<std::string>& get_path_prefixes() const = 0;
  virtual std::map<std::string, std::uint64_t> get_listed_file_counts() const = 0;
  virtual void commit_listed_file_counts(const std::map<std::string, std::uint64_t>& file_counts) = 0;

  // Whether the attempt repeats one that has succeeded, and whose result was current at its submission.
  virtual bool may_keep_result() const = 0;
  // Returns the dataset that publish() would replace now if an earlier attempt of this job has published it, or null.
  virtual ManifestPointer find_own_output() const = 0;
  // Whether there is such a dataset, it is available, and its attempt had the same arguments.
  virtual bool may_keep_output() const = 0;
};

}  // namespace pipesort::coordinator
