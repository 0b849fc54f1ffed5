#include <algorithm>
#include <list>
#include <optional>

#include "coordinator/jobs/create_job.h"
#include "coordinator/jobs/dataset_scan.h"
#include "coordinator/jobs/join_check.h"
#include "record/content_hash.h"
#include "record/query/aggregation.h"
#include "record/schema/schema.h"
#include "storage/files/manifest_layout.h"
#include "util/request_lists.h"

namespace pipesort::coordinator {
namespace {

record::Tally add_tallies(const std::vector<ScanSummary>& summaries,
                          record::Tally ScanSummary::*tally = &ScanSummary::tally) {
  record::Tally total;
  for (const ScanSummary& summary : summaries) total += summary.*tally;
  return total;
}

// Rereads a dataset, and compares it with its manifest and with the inputs that it was sorted from.
class VerifyJob final : public Job {
 public:
  VerifyJob(const pb::VerifyRequest& request, JobContext& context)
      : context_(context),
        dataset_(context.get_input(request.name())),
        key_(request.key().empty() ? dataset_->header().key()
                                   : record::resolve_key_names(dataset_->header().schema(), request.key())),
        subject_(fmt::format("dataset {}", request.name())),
        scan_(context, dataset_, key_) {
    for (const std::string& name : list_inputs(request)) {
      inputs_.push_back(context.get_input(name));
      if (!dataset_->has_join() && needs_scan(*inputs_.back()))
        input_scans_.emplace_back(context, inputs_.back(), record::KeyFieldMessages());
    }
    if (inputs_.size() == 2 && request.inputs(0) == request.inputs(1) && !dataset_->has_join())
      throw InvalidInputError("input {} is listed twice", request.inputs(0));
    if (needs_content_tally() && !input_scans_.empty()) {
      scan_.enable_content_tally();
      for (DatasetScan& scan : input_scans_) scan.enable_content_tally();
    }
    if (dataset_->has_filter() && !inputs_.empty()) {
      for (DatasetScan& scan : input_scans_) scan.set_applied_filter(dataset_->filter());
      if (has_sums()) scan_.set_producing_filter(dataset_->filter());
    }
    input_subject_ =
        fmt::format("{}input {}", dataset_->has_filter() ? "filtered " : "", fmt::join(list_inputs(request), " + "));
    // The constructor validates the key.
    if (!key_.empty()) const record::SortKeyFormat format(dataset_->header().record_size(), key_);
  }

  void start() override {
    const std::uint32_t record_size =
        dataset_->has_filter() ? dataset_->filter().schema().record_size() : dataset_->header().record_size();
    for (const ManifestPointer& input : inputs_) {
      if (input->header().record_size() == record_size || dataset_->has_join()) continue;
      throw ProofError("{} {} record_size={}, but input {} has record_size={}", subject_,
                       dataset_->has_filter() ? "was filtered from" : "has", record_size, input->header().name(),
                       input->header().record_size());
    }
    if (dataset_->has_join() && !inputs_.empty()) join_check_.emplace(context_, *dataset_, inputs_);
    if (key_.empty()) context_.add_event("order_not_checked", subject_ + " has no sort key, and none was given");
    context_.set_phase("scan");
    scan_.start([this](const std::vector<ScanSummary>& summaries) {
      tally_ = add_tallies(summaries);
      totals_tally_ = add_tallies(summaries, &ScanSummary::reference_tally);
      content_tally_ = add_tallies(summaries, &ScanSummary::content_tally);
      compare_with_manifest(summaries);
      compare_with_inputs();
    });
  }

  pb::Prediction predict_time() const override {
    // The inputs that are scanned are together at most as large as the dataset, apart from dropped records.
    return predict_disk_passes(context_.get_workers(), dataset_->header(), input_scans_.empty() ? 1 : 2);
  }

  void fill_status(pb::JobStatus& status) const override {
    double progress = scan_.get_progress();
    for (const DatasetScan& scan : input_scans_) progress += scan.get_progress();
    if (join_check_) progress += join_check_->get_progress();
    status.set_progress(progress / static_cast<double>(1 + input_scans_.size() + (join_check_ ? 1 : 0)));
    if (!tally_) return;
    status.set_record_count(tally_->record_count);
    status.set_checksum(tally_->format_checksum());
    status.set_dropped_record_count(dataset_->header().dropped_tally().record_count());
  }

 private:
  bool has_sums() const { return record::Aggregation::is_needed(dataset_->filter().options()); }

  bool needs_content_tally() const {
    const pb::DatasetHeader& header = dataset_->header();
    if (header.dropped_tally().record_count() > 0) return dataset_->has_input_content_tally();
    return header.has_checksum() && !has_sums() &&
           record::may_have_equal_crcs(record::Tally::from_message(header.tally()));
  }

  bool needs_scan(const pb::Manifest& input) const {
    return !input.header().has_checksum() || dataset_->has_input_ordinal_hash() || dataset_->has_filter() ||
           needs_content_tally();
  }

  void compare_with_manifest(const std::vector<ScanSummary>& summaries) const {
    const pb::DatasetHeader& header = dataset_->header();
    const bool is_sorted = !header.key().empty();
    const bool has_manifest_key =
        is_sorted && record::convert_key_fields(key_) == record::convert_key_fields(header.key());
    for (int index = 0; index < dataset_->partitions_size(); ++index) {
      const pb::Partition& partition = dataset_->partitions(index);
      const ScanSummary& summary = summaries[index];
      const std::string subject = fmt::format("{} partition_index={}", subject_, index);
      compare_tallies(subject, summary.tally, "its manifest", record::Tally::from_message(partition.tally()),
                      is_sorted);
      if (has_manifest_key &&
          (summary.first_key != partition.first_key() || summary.last_key != partition.last_key())) {
        throw ProofError("{} has another first or last key than its manifest", subject);
      }
    }
    compare_tallies(subject_, add_tallies(summaries), "its manifest", record::Tally::from_message(header.tally()),
                    header.has_checksum());
  }

  void compare_with_inputs() {
    if (inputs_.empty()) return context_.succeed();
    if (join_check_) return join_check_->start([this](const record::Tally& tally) { compare_with_join(tally); });
    record::Tally stored_tally;
    for (const ManifestPointer& input : inputs_) {
      const record::Tally tally = record::Tally::from_message(input->header().tally());
      stored_tally += tally;
      if (!needs_scan(*input)) input_tally_ += tally;
    }
    if (!dataset_->has_filter()) compare_input_tally(stored_tally, /*has_checksum=*/false);
    scan_inputs(input_scans_.begin());
  }

  void compare_with_join(const record::Tally& expected_tally) {
    compare_tallies(subject_, tally_.value_or(record::Tally()),
                    fmt::format("the join of {} and {}", inputs_[0]->header().name(), inputs_[1]->header().name()),
                    expected_tally, /*has_checksum=*/true);
    context_.succeed();
  }

  void scan_inputs(std::list<DatasetScan>::iterator scan) {
    if (scan == input_scans_.end() && has_sums()) {
      if (totals_tally_.checksum != input_tally_.checksum)
        throw ProofError("{} does not have the totals of {}", subject_, input_subject_);
      // This covers the keys whose sums are all zero.
      if (dataset_->input_ordinal_hash() == input_tally_.ordinal_hash) return context_.succeed();
      throw ProofError("{} has the sums of {}, but was computed from records with other keys", subject_,
                       input_subject_);
    }
    if (scan == input_scans_.end()) {
      compare_input_tally(input_tally_, /*has_checksum=*/true);
      if (needs_content_tally()) compare_contents();
      return context_.succeed();
    }
    context_.set_phase("scan_input");
    scan->start(
        [this, scan](const std::vector<ScanSummary>& summaries) {
          scanned_input_count_ += add_tallies(summaries).record_count;
          input_tally_ +=
              add_tallies(summaries, dataset_->has_filter() ? &ScanSummary::reference_tally : &ScanSummary::tally);
          input_content_tally_ += add_tallies(summaries, &ScanSummary::content_tally);
          scan_inputs(std::next(scan));
        },
        /*first_ordinal=*/scanned_input_count_);
  }

  void compare_input_tally(const record::Tally& input_tally, bool has_checksum) const {
    record::Tally tally = tally_.value_or(record::Tally());
    const record::Tally dropped_tally = record::Tally::from_message(dataset_->header().dropped_tally());
    // An input of the same size has to have the same records, of which a sort would then drop none.
    if (dropped_tally.record_count == 0 || input_tally.record_count == tally.record_count)
      return compare_tallies(subject_, tally, input_subject_, input_tally, has_checksum);
    compare_tallies(fmt::format("{} with its {} dropped records", subject_, dropped_tally.record_count),
                    tally += dropped_tally, input_subject_, input_tally, has_checksum);
    if (has_checksum) compare_input_order(input_tally);
  }

  void compare_contents() const {
    const bool has_larger_input = input_content_tally_.record_count != content_tally_.record_count;
    const record::Tally expected =
        has_larger_input ? record::Tally::from_message(dataset_->input_content_tally()) : content_tally_;
    if (input_content_tally_.checksum != expected.checksum)
      throw ProofError("{} has the checksum of {}, but other records", subject_, input_subject_);
    if (has_larger_input && input_content_tally_.ordinal_hash != expected.ordinal_hash) refuse_input_order();
  }

  // The sort has proven its choice of records for one order of the input.
  void compare_input_order(const record::Tally& input_tally) const {
    if (!dataset_->has_input_ordinal_hash()) {
      return context_.add_event("order_not_checked", subject_ + " is from a release that stored no order of its input");
    }
    if (input_tally.ordinal_hash == dataset_->input_ordinal_hash()) return;
    std::vector<std::uint64_t> hashes;
    if (inputs_.size() == 1 && !dataset_->has_filter())
      hashes = storage::list_equivalent_ordinal_hashes(*inputs_[0], dataset_->header().key());
    hashes.push_back(input_tally.ordinal_hash);
    const auto& sorted_hashes = dataset_->equivalent_ordinal_hashes();
    if (std::ranges::find_first_of(hashes, sorted_hashes) == hashes.end()) refuse_input_order();
  }

  [[noreturn]] void refuse_input_order() const {
    throw ProofError("{} was sorted from the records of {} in another order, so unique={} may have kept other records",
                     subject_, input_subject_, pb::UniqueMode_Name(dataset_->header().unique()));
  }

  JobContext& context_;
  const ManifestPointer dataset_;
  std::vector<ManifestPointer> inputs_;
  std::string input_subject_;
  const record::KeyFieldMessages key_;
  const std::string subject_;
  DatasetScan scan_;
  // Of the inputs for which needs_scan() holds. They run one after another.
  std::list<DatasetScan> input_scans_;
  // Instead of those, if the dataset is the output of a join.
  std::optional<JoinCheck> join_check_;
  std::uint64_t scanned_input_count_ = 0;
  // If the dataset has a filter, these are the results of record::ReferenceFilter.
  record::Tally input_tally_;
  record::Tally totals_tally_;
  // Empty unless needs_content_tally().
  record::Tally content_tally_;
  record::Tally input_content_tally_;
  std::optional<record::Tally> tally_;
};

}  // namespace

std::unique_ptr<Job> create_verify_job(const pb::VerifyRequest& request, JobContext& context) {
  return std::make_unique<VerifyJob>(request, context);
}

}  // namespace pipesort::coordinator
