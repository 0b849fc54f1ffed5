#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "coordinator/core/job.h"
#include "coordinator/core/space_ledger.h"
#include "coordinator/sort/partition_control.h"
#include "coordinator/sort/sort_inputs.h"
#include "coordinator/sort/sort_reservation.h"
#include "plan/cost_model.h"
#include "proto/catalog.pb.h"
#include "record/sort_key.h"

namespace pipesort::coordinator {

// A sort request with its defaults filled in.
struct SortParameters {
  std::vector<SortInput> inputs;
  std::vector<SortFile> files;
  // Of the output.
  record::KeyFieldMessages key;
  // With sums it is `first`.
  pb::UniqueMode unique = pb::keep_all;
  // Null without one.
  std::shared_ptr<const pb::RoundFilter> filter;
  // Of the output. It has no fields if there is none.
  pb::Schema schema;
  plan::SortShape shape;
  PartitionControl partition_control;
  // For predictions, where it exceeds that of the stored input. Only a round can measure it.
  double compression_ratio = 1;
};

// Throws InvalidInputError if the inputs do not fit each other or the key, or the request asks for more replicas than
// the known workers have failure domains. A sort that has `progress` keeps its kind of protection. `replaced`
// is the dataset that has the output's name, or null.
SortParameters resolve_sort_parameters(const pb::SortRequest& request, const ManifestLookup& get_manifest,
                                       const WorkerMap& workers, const pb::SortProgress& progress = {},
                                       const ManifestPointer& replaced = nullptr);

// Returns a header that has only the fields for the protection of the output.
pb::DatasetHeader describe_output_protection(const plan::SortShape& shape);

// What a sort needs from the workers that receive its ranges.
struct SortAdmission {
  // They get no output. A candidate without another usable disk gets no range.
  DiskIdSet full_disks;
  SpaceRequirement requirement;
  // As large as the available space allows, so that a poor sample costs time rather than a round.
  std::uint64_t max_output_record_count = 0;
  plan::SortPlan model;
};

// `candidates` must not be empty, and each must have a usable disk. Does not check that the requirement fits.
// A sort that has been admitted has a `finished_record_count`, whose output is on the disks already. Any other also
// needs the space and the memory for the faults that it has to survive, and RefusedError is thrown if it lacks that
// memory. Its output is also subject to check_rack_protection() against `replaced`.
// It gets merge groups only if it has asked for them, or if their buckets fit too. `missing_piece_fraction` is the part
// of the records that its buckets lack.
SortAdmission plan_admission(const SortParameters& parameters, WorkerList candidates, const SpaceLedger& ledger,
                             const std::string& job_id,
                             std::optional<std::uint64_t> finished_record_count = std::nullopt,
                             const ManifestPointer& replaced = nullptr, double missing_piece_fraction = 1);

// Returns whether the requirement of plan_admission() would fit. An admitted sort needs no space for a further loss.
bool has_space_for_sort(const SortParameters& parameters, WorkerList candidates, const SpaceLedger& ledger,
                        const std::string& job_id, std::optional<std::uint64_t> finished_record_count);

// Returns the calibration of `worker` without its unusable disks.
pb::NodeHardware get_usable_hardware(const WorkerInfo& worker);

// Names the disk that holds far more than its share of an input without replicas. Returns nothing if there is none.
std::string describe_uneven_input(const SortParameters& parameters, const WorkerMap& workers);

// The dry run. Throws InsufficientSpaceError, and Error if no worker accepts data or some input has no usable replica.
// Also throws as check_rack_protection() does.
pb::Prediction check_and_predict_sort(const SortParameters& parameters, const ManifestPointer& replaced,
                                      const WorkerMap& workers, const SpaceLedger& ledger);

// Why a round cannot start.
struct UnmetPrecondition {
  // Names the workers and files.
  std::string description;
  // False if all holders of some file are up, and have lost it. A missing imported file may return.
  bool is_transient = true;
};

// Returns nothing if every input file has a usable replica or can be rebuilt, and some worker accepts data.
std::optional<UnmetPrecondition> find_unmet_precondition(const SortParameters& parameters, const WorkerMap& workers);

}  // namespace pipesort::coordinator
