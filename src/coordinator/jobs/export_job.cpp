#include "coordinator/jobs/create_job.h"
#include "coordinator/jobs/retry_budget.h"
#include "coordinator/jobs/segments.h"
#include "coordinator/jobs/worker_selection.h"
#include "record/tally.h"

namespace pipesort::coordinator {
namespace {

constexpr std::uint32_t kMarkerFormatVersion = 1;

// Writes each segment as plain files on the worker that holds it. All live workers take part in the first and last
// step, so that every export directory is free of stale files and gets a marker. After a failure before the last step,
// it starts over.
class ExportJob final : public Job {
 public:
  ExportJob(const pb::ExportRequest& request, JobContext& context)
      : context_(context),
        dataset_(context.get_input(request.name())),
        directory_(request.directory()),
        tasks_(context),
        retries_(context) {
    validate_worker_path("directory", directory_);
    marker_.set_job_id(context.get_job_id());
  }

  void start() override {
    assignment_ = assign_segments(dataset_, list_segments(*dataset_), context_.get_workers());
    participants_ = list_live_workers(context_.get_workers());
    run_step("prepare", make_specs(pb::ExportTask::prepare), [this](const TaskOutcomes&) { write_files(); });
  }

  void fill_status(pb::JobStatus& status) const override {
    const pb::DatasetHeader& header = dataset_->header();
    const std::uint64_t total_bytes = header.tally().record_count() * header.record_size();
    status.set_progress(is_written_ ? 1 : get_progress(tasks_.get_processed_bytes(), total_bytes));
    status.set_record_count(marker_.record_count());
    status.set_checksum(marker_.checksum());
  }

 private:
  TaskSpecs make_specs(pb::ExportTask::Step step) const {
    TaskSpecs specs;
    for (const std::string& worker : participants_) {
      pb::ExportTask& task = *get_or_add_spec(specs, worker, dataset_->header()).mutable_export_();
      task.set_step(step);
      task.set_directory(directory_);
      *task.mutable_marker() = marker_;
    }
    return specs;
  }

  void run_step(const std::string& phase, TaskSpecs specs, TaskGroup::Callback on_success) {
    context_.set_phase(phase);
    tasks_.run(std::move(specs), [this, on_success = std::move(on_success)](const TaskOutcomes& outcomes) {
      if (record_read_failures(context_, retries_, outcomes)) return start();
      on_success(outcomes);
    });
  }

  void write_files() {
    TaskSpecs specs = make_specs(pb::ExportTask::write);
    for (const auto& [worker, segments] : assignment_) {
      pb::DatasetTaskSpec& spec = specs.at(worker);
      add_segments(spec, *spec.mutable_export_()->mutable_segments(), segments, context_.get_workers());
    }
    run_step("write", std::move(specs), [this](const TaskOutcomes& outcomes) {
      fill_marker(outcomes);
      write_markers(outcomes);
    });
  }

  // Is never retried: a lost worker may have written its marker, and a new attempt would duplicate its files.
  void write_markers(const TaskOutcomes& write_outcomes) {
    is_written_ = true;
    TaskSpecs specs = make_specs(pb::ExportTask::complete);
    for (const auto& [worker, outcome] : write_outcomes) {
      specs.at(worker).mutable_export_()->set_written_file_count(outcome.report.dataset_result().segments_size());
    }
    context_.set_phase("complete");
    tasks_.run(std::move(specs), [this](const TaskOutcomes& outcomes) {
      const std::string failure = describe_first_failure(outcomes);
      if (failure.empty()) return context_.succeed();
      throw Error(ErrorCode::kFailed, "export to directory={} lacks a completion marker: {}", directory_, failure);
    });
  }

  // Throws ProofError if the written records are not the dataset's.
  void fill_marker(const TaskOutcomes& outcomes) {
    record::Tally tally;
    std::uint64_t file_count = 0;
    for (const auto& [worker, outcome] : outcomes) {
      for (const pb::SegmentResult& result : outcome.report.dataset_result().segments()) {
        tally += record::Tally::from_message(result.tally());
        ++file_count;
      }
    }
    const pb::DatasetHeader& header = dataset_->header();
    compare_tallies("the export", tally, "dataset " + header.name(), record::Tally::from_message(header.tally()),
                    header.has_checksum());
    marker_.set_format_version(kMarkerFormatVersion);
    marker_.set_dataset(header.name());
    marker_.set_record_size(header.record_size());
    marker_.set_record_count(tally.record_count);
    marker_.set_checksum(tally.format_checksum());
    marker_.set_file_count(file_count);
  }

  JobContext& context_;
  const ManifestPointer dataset_;
  const std::string directory_;
  TaskGroup tasks_;
  RetryBudget retries_;
  std::map<std::string, std::vector<pb::Segment>> assignment_;
  std::vector<std::string> participants_;
  pb::ExportMarker marker_;
  bool is_written_ = false;
};

}  // namespace

std::unique_ptr<Job> create_export_job(const pb::ExportRequest& request, JobContext& context) {
  return std::make_unique<ExportJob>(request, context);
}

}  // namespace pipesort::coordinator
