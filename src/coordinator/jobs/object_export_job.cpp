#include "coordinator/jobs/object_export_job.h"

#include "coordinator/jobs/export_job_base.h"
#include "coordinator/jobs/export_selection.h"
#include "coordinator/jobs/sections.h"
#include "coordinator/jobs/store_failures.h"
#include "coordinator/tasks/worker_selection.h"
#include "storage/files/export_file_name.h"

namespace pipesort::coordinator {
namespace {

constexpr int kMaxMarkerConflictCount = 3;

// Returns the parts of `sections` that lie within one of `ranges`. Both are in record order, and may be divided
// differently.
std::vector<pb::Section> intersect_sections(const std::vector<pb::Section>& sections,
                                            const std::vector<pb::Section>& ranges) {
  const auto get_end = [](const pb::Section& section) {
    return std::pair(section.partition_index(), section.first_record() + section.record_count());
  };
  std::vector<pb::Section> parts;
  auto range = ranges.begin();
  for (auto section = sections.begin(); section != sections.end() && range != ranges.end();) {
    const std::uint64_t first_record = std::max(section->first_record(), range->first_record());
    const std::uint64_t end_record = std::min(get_end(*section).second, get_end(*range).second);
    if (section->partition_index() == range->partition_index() && first_record < end_record) {
      pb::Section& part = parts.emplace_back(*section);
      part.set_index(parts.size() - 1);
      part.set_first_content_record(section->first_content_record() + first_record - section->first_record());
      part.set_first_record(first_record);
      part.set_record_count(end_record - first_record);
    }
    ++(get_end(*section) < get_end(*range) ? section : range);
  }
  return parts;
}

// Has each worker upload its sections, and completes the uploads only when all are in the store. Uploaded parts do not
// depend on their worker, so a failure repeats only the failed tasks. A new leader starts a new generation.
class ObjectExportJob final : public ExportJobBase {
 public:
  ObjectExportJob(JobContext& context, ClusterState& cluster, const pb::JobRecord& record)
      : ExportJobBase(context, cluster, record) {
    const net::ObjectUrl prefix = net::parse_object_url(request_.directory()).get_directory_prefix();
    // The objects' names must fit too.
    net::parse_object_url(prefix.append(storage::make_export_file_name(0, 0, {pb::csv, pb::zstd}, 0)).format());
    task_.set_directory(prefix.format());
    task_.mutable_objects();
  }

  void start() override {
    registry_.commit_abandonment();
    if (dataset_ && context_.try_wait_for_input()) return;
    run_on_one_worker(pb::ExportTask::inspect, &ObjectExportJob::check_prefix);
  }

  pb::Prediction predict_time() const override {
    return dataset_ ? predict_disk_passes(context_.get_workers(), dataset_->header(), /*pass_count=*/1)
                    : pb::Prediction();
  }

  void fill_status(pb::JobStatus& status) const override {
    if (dataset_) {
      const pb::DatasetHeader& header = dataset_->header();
      status.set_progress(get_progress(totals_.get_record_count() * header.record_size() + tasks_.get_processed_bytes(),
                                       header.tally().record_count() * header.record_size()));
    } else {
      status.set_record_size(marker_.record_size());
    }
    status.set_record_count(marker_.record_count());
    status.set_checksum(marker_.checksum());
  }

 private:
  using Continuation = void (ObjectExportJob::*)(const pb::ObjectExportResult&);

  std::vector<std::string> list_participants() const {
    return select_writers(list_stable_workers(), store_failures_.get_workers());
  }

  pb::ExportTask& add_task(TaskSpecs& specs, const std::string& worker, pb::ExportTask::Step step) const {
    pb::DatasetTaskSpec& spec = get_or_add_spec(specs, worker, dataset_ ? dataset_->header() : pb::DatasetHeader());
    pb::ExportTask& task = *spec.mutable_export_() = task_;
    task.set_step(step);
    return task;
  }

  // Returns whether a task has failed. Throws Error once repetitions are futile.
  bool record_failures(const TaskOutcomes& outcomes) {
    store_failures_.record_outcomes(outcomes);
    return record_task_failures(outcomes);
  }

  void run_on_one_worker(pb::ExportTask::Step step, Continuation on_success) {
    context_.set_phase(pb::ExportTask::Step_Name(step));
    const std::string worker = list_participants().front();
    TaskSpecs specs;
    pb::ExportTask& task = add_task(specs, worker, step);
    if (step == pb::ExportTask::inspect) *task.mutable_cleanups() = registry_.list_cleanups(worker);
    if (step == pb::ExportTask::stage || step == pb::ExportTask::publish) *task.mutable_marker() = marker_;
    tasks_.run(std::move(specs), [this, worker, step, on_success](const TaskOutcomes& outcomes) {
      const TaskOutcome& outcome = outcomes.at(worker);
      registry_.record_cleanups(worker, outcome.spec.export_(), get_export_result(outcome));
      if (record_failures(outcomes)) return run_on_one_worker(step, on_success);
      (this->*on_success)(get_export_result(outcome).objects());
    });
  }

  // Ends the job if an attempt of it has exported the same records, and the store has all of those and no others.
  bool try_keep_export(const pb::ObjectExportResult& found, bool is_own) {
    const pb::ExportMarker::Store& store = found.marker().store();
    const bool is_current = is_own && found.is_intact() && has_requested_encoding(found.marker()) &&
                            (!dataset_ || store.dataset_id() == dataset_->header().dataset_id());
    // The previous leader may have been lost between _SUCCESS and the commit.
    const bool is_same_attempt = store.job_key() == context_.get_job_id();
    if (is_current && (is_same_attempt || may_keep_export())) {
      marker_ = found.marker();
      is_same_attempt ? context_.succeed() : context_.keep_result();
      return true;
    }
    if (!dataset_) fail_export_check(context_, cluster_, record_);
    record_outdated_export();
    return false;
  }

  void check_prefix(const pb::ObjectExportResult& found) {
    const pb::ExportMarker& marker = found.marker();
    // A job may have ended between _SUCCESS and its commit. The step inspect has just cleaned up that generation, and a
    // later cleanup by another worker would delete its objects while a replacement has removed the marker.
    const auto published = registry_.get_generations().find(marker.store().generation_id());
    if (published != registry_.get_generations().end() && published->second.has_objects() &&
        published->second.paths(0) == task_.directory())
      registry_.stage_publication(published->second);
    const bool is_own = found.has_marker() && marker.requested_job_id() == context_.get_requested_job_id() &&
                        marker.store().client() == record_.status().owner();
    if (try_keep_export(found, is_own)) return;
    if (!request_.replace()) {
      if (found.has_marker() && !(is_own && record_.status().request().retry_failed())) {
        throw RefusedError("{} already holds a completed export; --replace replaces it", task_.directory());
      }
      if (std::ranges::count(found.generation_ids(), marker.store().generation_id()) < found.generation_ids_size()) {
        throw RefusedError("{} holds objects of an export that no _SUCCESS lists; --replace deletes them",
                           task_.directory());
      }
    }
    task_.mutable_objects()->set_marker_etag(found.marker_etag());
    *task_.mutable_objects()->mutable_generation()->mutable_replaced_ids() = found.generation_ids();
    run_on_one_worker(pb::ExportTask::prepare, &ObjectExportJob::commit_attempt);
  }

  void commit_attempt(const pb::ObjectExportResult& prepared) {
    pb::ObjectExportTask& objects = *task_.mutable_objects();
    objects.set_generation_id(context_.generate_id());
    *objects.mutable_generation() = prepared.generation();
    generation_.set_id(objects.generation_id());
    generation_.set_directory(request_.directory());
    generation_.add_paths(task_.directory());
    *generation_.mutable_objects() = objects.generation();
    generation_.set_attempt(registry_.commit_attempt(context_.get_job_id(), generation_));
    write_sections(list_sections(*dataset_, context_.get_workers()));
  }

  void write_sections(std::vector<pb::Section> sections) {
    context_.set_phase("write");
    TaskSpecs specs;
    for (const auto& [worker, assigned] : assign_writers(std::move(sections), list_participants())) {
      add_task(specs, worker, pb::ExportTask::write);
      add_write_sections(assigned, specs.at(worker));
    }
    tasks_.run(std::move(specs), std::bind_front(&ObjectExportJob::record_uploads, this));
  }

  void record_uploads(const TaskOutcomes& outcomes) {
    std::vector<pb::Section> unwritten;
    for (const auto& [worker, outcome] : outcomes) {
      const auto& sections = outcome.spec.export_().sections();
      if (!outcome.has_succeeded()) {
        unwritten.insert(unwritten.end(), sections.begin(), sections.end());
        continue;
      }
      totals_.add_result(outcome.report.dataset_result());
      for (const pb::ObjectUpload& upload : get_export_result(outcome).objects().uploads())
        uploads_[upload.object().name()] = upload;
    }
    if (!record_failures(outcomes)) return check_uploads();
    if (context_.try_wait_for_input()) return;
    // A worker may have returned with other disk indexes, and what must be rebuilt is divided among the workers.
    dataset_ = context_.get_input(request_.name());
    std::ranges::sort(unwritten, {}, &pb::Section::index);
    write_sections(intersect_sections(list_sections(*dataset_, context_.get_workers()), unwritten));
  }

  // Throws ProofError if the uploaded records are not the dataset's.
  void check_uploads() {
    marker_ = totals_.make_marker(record_, dataset_->header(), generation_.attempt());
    if (marker_.file_count() != uploads_.size()) {
      throw ProofError("the export has file_count={}, but {} names", marker_.file_count(), uploads_.size());
    }
    pb::ExportMarker::Store& store = *marker_.mutable_store();
    store.set_generation_id(generation_.id());
    store.set_dataset_id(dataset_->header().dataset_id());
    store.set_client(record_.status().owner());
    store.set_job_key(context_.get_job_id());
    for (const auto& [name, upload] : uploads_) *store.add_objects() = upload.object();
    if (task_.objects().marker_etag().empty() && generation_.objects().replaced_ids().empty())
      return run_on_uploads(pb::ExportTask::seal, [this] { publish_marker(); });
    run_on_uploads(pb::ExportTask::check,
                   [this] { run_on_one_worker(pb::ExportTask::remove, &ObjectExportJob::complete_replacing_uploads); });
  }

  // Divides the uploads among the workers.
  void run_on_uploads(pb::ExportTask::Step step, const std::function<void()>& on_success) {
    context_.set_phase(pb::ExportTask::Step_Name(step));
    const std::vector<std::string> workers = list_participants();
    TaskSpecs specs;
    std::size_t index = 0;
    for (const auto& [name, upload] : uploads_) {
      const std::string& worker = workers[index++ % workers.size()];
      if (!specs.contains(worker)) add_task(specs, worker, step);
      *specs.at(worker).mutable_export_()->mutable_objects()->add_uploads() = upload;
    }
    tasks_.run(std::move(specs), [this, step, on_success](const TaskOutcomes& outcomes) {
      record_failures(outcomes) ? run_on_uploads(step, on_success) : on_success();
    });
  }

  void commit_marker_uploads(const pb::ObjectExportResult& result) {
    *task_.mutable_objects()->mutable_generation() = *generation_.mutable_objects() = result.generation();
    registry_.commit_progress(generation_);
  }

  void complete_replacing_uploads(const pb::ObjectExportResult& removal) {
    commit_marker_uploads(removal);
    run_on_uploads(pb::ExportTask::seal, [this] { stage_marker(); });
  }

  void stage_marker() { run_on_one_worker(pb::ExportTask::stage, &ObjectExportJob::commit_staged_marker); }

  // From this commit on, the export is published even if the job ends. No replaced object is deleted before it.
  void commit_staged_marker(const pb::ObjectExportResult& staged) {
    commit_marker_uploads(staged);
    publish_marker();
  }

  void publish_marker() { run_on_one_worker(pb::ExportTask::publish, &ObjectExportJob::commit_generation); }

  void commit_generation(const pb::ObjectExportResult& publication) {
    if (publication.has_marker_conflict()) {
      if (++marker_conflict_count_ < kMaxMarkerConflictCount) return stage_marker();
      throw Error(ErrorCode::kFailed, "the store has answered {} uploads of {}_SUCCESS with status=409",
                  marker_conflict_count_, task_.directory());
    }
    registry_.stage_publication(generation_);
    context_.succeed();
  }

  StoreFailures store_failures_;
  ExportTotals totals_;
  // By name, which is the record order.
  std::map<std::string, pb::ObjectUpload> uploads_;
  pb::ExportMarker marker_;
  int marker_conflict_count_ = 0;
};

}  // namespace

std::unique_ptr<Job> create_object_export_job(JobContext& context, ClusterState& cluster, const pb::JobRecord& record) {
  return std::make_unique<ObjectExportJob>(context, cluster, record);
}

}  // namespace pipesort::coordinator
