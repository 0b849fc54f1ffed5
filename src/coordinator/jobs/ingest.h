#pragma once

#include "coordinator/jobs/ingest_layout.h"
#include "coordinator/protection/pre_commit.h"
#include "record/tally.h"

namespace pipesort::coordinator {

// The part of `import --parity` that follows the listing. It copies the user's files into managed files, with parity
// computed on the way, and publishes them. Files whose copy fails are copied again, and get their parity before the
// commit. Destruction releases its tasks.
class Ingest {
 public:
  explicit Ingest(JobContext& context)
      : context_(context), tasks_(context), encoding_(context), pre_commit_(context), retries_(context) {}

  // `manifest` needs source_files, and a header with record_size, the record count and the protection. Throws
  // InsufficientSpaceError.
  void start(pb::Manifest manifest, std::vector<ImportSource> sources, bool compresses = false);

  double get_progress() const { return encoding_.get_progress(); }
  // It has the checksum once all files are copied.
  const pb::DatasetHeader& get_header() const { return header_; }

 private:
  // The state of one of files_.
  struct Copy {
    std::uint64_t file_id = 0;
    // Present while the file is assumed to be on its target.
    std::optional<record::Tally> tally;
    // Of a compressed file, with the tally.
    std::optional<pb::FrameLayout> frames;
  };

  // Calls `place_files` until the uncopied files fit, and then assigns the fallback targets.
  void place_within_space(const std::function<void(const ReplicaPlacement&)>& place_files);
  void assign_file_id(std::size_t index);
  SpaceRequirement compute_space() const;
  DiskIdSet find_disks_without_spare_space() const;
  // Lists each file on its target.
  pb::Manifest make_manifest() const;
  // Returns the tasks for the uncopied files. `parity` may be null.
  TaskSpecs plan_tasks(const pb::ParityPlan* parity) const;
  void record_results(const TaskOutcomes& outcomes);
  // Copies the missing files again, or else commits.
  void continue_copies();
  void commit();

  JobContext& context_;
  TaskGroup tasks_;
  ParityEncoding encoding_;
  PreCommit pre_commit_;
  RetryBudget retries_;
  pb::DatasetHeader header_;
  bool compresses_ = false;
  google::protobuf::RepeatedPtrField<pb::SourceFiles> source_files_;
  std::vector<ImportSource> sources_;
  std::vector<IngestFile> files_;
  std::vector<Copy> copies_;
  std::map<std::uint64_t, std::size_t> indexes_by_file_id_;
  google::protobuf::RepeatedPtrField<pb::ParityGroup> groups_;
  // Workers that could not send their files to others.
  std::set<std::string> isolated_workers_;
  // Their disks, and those on which a write has failed.
  DiskIdSet failed_disks_;
  std::string failure_ = "a worker was lost after it had copied its files";
};

}  // namespace pipesort::coordinator
