#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <optional>

#include "coordinator/jobs/create_job.h"
#include "coordinator/jobs/dataset_scan.h"

namespace pipesort::coordinator {
namespace {

record::Tally add_tallies(const std::vector<ScanSummary>& summaries) {
  record::Tally total;
  for (const ScanSummary& summary : summaries) total += summary.tally;
  return total;
}

// Rereads a dataset, and compares it with its manifest and with the input that it was sorted from.
class VerifyJob final : public Job {
 public:
  VerifyJob(const pb::VerifyRequest& request, JobContext& context)
      : context_(context),
        dataset_(context.get_input(request.name())),
        input_(request.input().empty() ? nullptr : context.get_input(request.input())),
        key_(request.key().empty() ? dataset_->header().key() : request.key()),
        subject_(fmt::format("dataset {}", request.name())),
        scan_(context, dataset_, key_) {
    // The constructor validates the key.
    if (!key_.empty()) const record::SortKeyFormat format(dataset_->header().record_size(), key_);
  }

  void start() override {
    if (input_ && input_->header().record_size() != dataset_->header().record_size()) {
      throw ProofError("{} has record_size={}, but input {} has record_size={}", subject_,
                       dataset_->header().record_size(), input_->header().name(), input_->header().record_size());
    }
    if (key_.empty()) context_.add_event("order_not_checked", subject_ + " has no sort key, and none was given");
    context_.set_phase("scan");
    scan_.start([this](const std::vector<ScanSummary>& summaries) {
      tally_ = add_tallies(summaries);
      compare_with_manifest(summaries);
      compare_with_input();
    });
  }

  void fill_status(pb::JobStatus& status) const override {
    if (input_ && !input_->header().has_checksum()) {
      status.set_progress((scan_.get_progress() + (input_scan_ ? input_scan_->get_progress() : 0)) / 2);
    } else {
      status.set_progress(scan_.get_progress());
    }
    if (!tally_) return;
    status.set_record_count(tally_->record_count);
    status.set_checksum(tally_->format_checksum());
  }

 private:
  void compare_with_manifest(const std::vector<ScanSummary>& summaries) const {
    const pb::DatasetHeader& header = dataset_->header();
    const bool is_sorted = !header.key().empty();
    const bool has_manifest_key =
        is_sorted && std::ranges::equal(key_, header.key(), [](const auto& left, const auto& right) {
          return google::protobuf::util::MessageDifferencer::Equals(left, right);
        });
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

  void compare_with_input() {
    if (!input_) return context_.succeed();
    const pb::DatasetHeader& header = input_->header();
    compare_input_tally(record::Tally::from_message(header.tally()), header.has_checksum());
    if (header.has_checksum()) return context_.succeed();
    context_.set_phase("scan_input");
    input_scan_.emplace(context_, input_, record::KeyFieldMessages())
        .start([this](const std::vector<ScanSummary>& summaries) {
          compare_input_tally(add_tallies(summaries), /*has_checksum=*/true);
          context_.succeed();
        });
  }

  void compare_input_tally(const record::Tally& input_tally, bool has_checksum) const {
    compare_tallies(subject_, tally_.value_or(record::Tally()), "input " + input_->header().name(), input_tally,
                    has_checksum);
  }

  JobContext& context_;
  const ManifestPointer dataset_;
  // Null if there is no input to compare with.
  const ManifestPointer input_;
  const record::KeyFieldMessages key_;
  const std::string subject_;
  DatasetScan scan_;
  std::optional<DatasetScan> input_scan_;
  std::optional<record::Tally> tally_;
};

}  // namespace

std::unique_ptr<Job> create_verify_job(const pb::VerifyRequest& request, JobContext& context) {
  return std::make_unique<VerifyJob>(request, context);
}

}  // namespace pipesort::coordinator
