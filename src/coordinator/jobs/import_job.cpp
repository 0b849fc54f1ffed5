#include <algorithm>
#include <utility>

#include "coordinator/jobs/conversion.h"
#include "coordinator/jobs/copied_sources.h"
#include "coordinator/jobs/create_job.h"
#include "coordinator/jobs/import_layout.h"
#include "coordinator/jobs/import_listing.h"
#include "coordinator/jobs/imported_exports.h"
#include "coordinator/jobs/ingest.h"
#include "coordinator/jobs/mirror_comparison.h"
#include "coordinator/jobs/object_import.h"
#include "coordinator/protection/encoding_tasks.h"
#include "coordinator/protection/pre_commit.h"
#include "coordinator/tasks/worker_selection.h"
#include "record/formats/record_source.h"
#include "record/schema/schema.h"
#include "record/sort_key.h"
#include "storage/input_selection.h"
#include "util/request_lists.h"

namespace pipesort::coordinator {
namespace {

// Lists the matching files on the addressed workers, and registers them in place, or copies them with parity. A
// repetition first checks whether the dataset of the earlier attempt is current, and then publishes nothing.
class ImportJob final : public Job {
 public:
  ImportJob(pb::ImportRequest request, ImportJobContext& context)
      : request_(std::move(request)),
        context_(context),
        tasks_(context),
        pre_commit_(context),
        ingest_(context),
        conversion_(context, request_),
        retries_(context) {
    if (request_.record_size() == 0) request_.set_record_size(record::kDefaultRecordSize);
    if (request_.has_schema()) record::validate_schema(request_.schema(), request_.record_size());
    record::validate_record_size(request_.record_size());
    prepare_import_patterns(request_);
    if (!pb::ImportRequest::Mode_IsValid(request_.mode())) {
      throw InvalidInputError("import has unknown mode={}", static_cast<int>(request_.mode()));
    }
    if (request_.compress() && !request_.parity()) {
      throw InvalidInputError("import with compress=true needs parity=true, because only that copies the files");
    }
    if (!pb::RecordFormat_IsValid(request_.record_format())) {
      throw InvalidInputError("import has unknown record_format={}", static_cast<int>(request_.record_format()));
    }
    if (!pb::FileFormat_IsValid(request_.format()))
      throw InvalidInputError("import has unknown format={}", static_cast<int>(request_.format()));
  }

  void start() override { context_.may_keep_output() ? start_check() : start_without_output(); }

  void handle_tick() override {
    if (!changing_file_) return;
    if (!context_.list_changing_export_ids().contains(changing_file_->export_id)) return list_input();
    if (context_.get_seconds() - listing_seconds_ < context_.get_options().failure_timeout_seconds) return;
    throw RefusedError(
        "{} belongs to an export that is being removed, replaced or restored; that ends when all workers are up and "
        "can use their export roots",
        changing_file_->description);
  }

  void fill_status(pb::JobStatus& status) const override {
    status.set_progress(request_.parity() ? ingest_.get_progress() : pre_commit_.get_progress());
    fill_dataset_status(ingest_.get_header(), status);
    status.set_record_size(request_.record_size());
    status.set_record_count(record_count_);
    *status.mutable_skipped() = skipped_;
    if (!conversion_.has_started()) return;
    status.set_progress(conversion_.get_progress());
    fill_dataset_status(conversion_.get_header(), status);
  }

 private:
  bool is_shared() const { return request_.mode() == pb::ImportRequest::shared; }

  bool needs_conversion() const {
    return std::ranges::any_of(sources_, [](const ImportSource& source) { return source.encoding.has_value(); });
  }

  void run_listing(TaskSpecs specs, TaskGroup::Callback on_done) {
    for (auto& [worker, spec] : specs) *spec.mutable_list()->mutable_path_prefixes() = context_.get_path_prefixes();
    if (is_object_import(request_))
      return run_object_listing(tasks_, store_failures_, std::move(specs), std::move(on_done));
    tasks_.run(std::move(specs), std::move(on_done));
  }

  // Returns false unless a worker was lost during the listing, which the others can repeat.
  bool try_record_loss(const TaskOutcomes& outcomes) {
    const auto is_lost = [](const auto& entry) { return entry.second.report.failure().is_loss(); };
    if (std::ranges::none_of(outcomes, is_lost)) return false;
    retries_.record_failure(describe_first_failure(outcomes));
    return true;
  }

  void start_check() {
    const WorkerMap& workers = context_.get_workers();
    context_.set_phase("check");
    run_listing(request_.parity() ? plan_source_check(request_, workers) : plan_import_listing(request_, workers),
                std::bind_front(&ImportJob::handle_check, this));
  }

  void handle_check(const TaskOutcomes& outcomes) {
    // The dataset may have been removed or lost during the listing.
    if (!context_.may_keep_output()) return start_without_output();
    if (try_record_loss(outcomes)) return start_check();
    require_import_answers(outcomes);
    const ManifestPointer output = context_.find_own_output();
    const std::optional<std::string> reason = request_.parity()
                                                  ? compare_source_files(request_, *output, outcomes)
                                                  : compare_listings(request_, output->header(), outcomes);
    if (reason) {
      context_.record_outdated_result(*reason);
      return start_import();
    }
    if (const auto names = list_unchecked_workers(output->header(), outcomes); !names.empty() && !is_shared()) {
      context_.add_event("input_not_checked", fmt::format("the workers [{}] are down, or have a disk or volume that "
                                                          "cannot be listed",
                                                          fmt::join(names, ", ")));
    }
    record_count_ = output->header().tally().record_count();
    context_.keep_result();
  }

  void start_without_output() {
    if (context_.may_keep_result())
      context_.record_outdated_result("its output has been removed or replaced, or is unavailable");
    start_import();
  }

  void start_import() {
    if (request_.parity()) resolve_protection(request_.replica_count(), true, context_.get_workers(), protection_);
    if (request_.replica_count() == 0) request_.set_replica_count(1);
    if (request_.replica_count() > 1) resolve_replica_count(request_.replica_count(), context_.get_workers());
    list_input();
  }

  void list_input() {
    changing_export_ids_ = context_.list_changing_export_ids();
    changing_file_.reset();
    context_.set_phase("list");
    run_listing(plan_import_listing(request_, context_.get_workers()),
                std::bind_front(&ImportJob::handle_listing, this));
  }

  void handle_listing(const TaskOutcomes& outcomes) {
    if (is_shared() && try_record_loss(outcomes)) return list_input();
    require_import_answers(outcomes);
    require_complete_roots(request_, context_.get_workers(), outcomes);
    changing_export_ids_.merge(context_.list_changing_export_ids());
    changing_file_ = find_file_of_exports(outcomes, changing_export_ids_);
    listing_seconds_ = context_.get_seconds();
    if (changing_file_) return context_.set_phase("waiting_for_export");
    validate_imported_exports(request_, outcomes);
    register_files(outcomes);
  }

  // A job that starts again, as after a failover, may find that a worker or a file has gone.
  void check_file_counts() {
    std::map<std::string, std::uint64_t> file_counts;
    for (const ImportSource& source : sources_) {
      ++file_counts[request_.mode() == pb::ImportRequest::local ? source.holders.front().worker() : ""];
    }
    for (const auto& [worker, earlier_count] : context_.get_listed_file_counts()) {
      if (file_counts[worker] >= earlier_count) continue;
      throw Error(ErrorCode::kFailed,
                  "the import had listed file_count={} files{} before it started again, but finds {}", earlier_count,
                  worker.empty() ? "" : " on worker " + worker, file_counts[worker]);
    }
    context_.commit_listed_file_counts(file_counts);
  }

  void register_files(const TaskOutcomes& outcomes) {
    ImportListings listings;
    for (const auto& [worker, outcome] : outcomes) {
      const pb::DatasetTaskResult& result = outcome.report.dataset_result();
      listings[worker].assign(result.listed_files().begin(), result.listed_files().end());
      if (!is_shared() || listings.size() == 1) {
        storage::merge_skipped_paths(skipped_, result.skipped(), worker + ":");
      }
    }
    sources_ = is_object_import(request_) ? resolve_object_sources(listings.begin()->second, context_.get_workers())
                                          : resolve_import_sources(request_.mode(), listings, context_.get_workers());
    validate_sources(sources_, listings.size());
    check_file_counts();
    manifest_ = lay_out_import(request_, sources_, listings.size(), context_.get_workers(),
                               [this] { return context_.generate_id(); });
    record_sources(outcomes);
    record_count_ = manifest_.header().tally().record_count();
    context_.add_event("files_listed",
                       fmt::format("file_count={}{}", sources_.size(),
                                   needs_conversion() ? "" : fmt::format(" record_count={}", record_count_)));
    if (request_.mode() != pb::ImportRequest::mirrored) return start_commit();
    context_.set_phase("compare");
    TaskSpecs specs = plan_mirror_scans(manifest_.header(), sources_, [this] { return context_.generate_id(); });
    tasks_.run(std::move(specs), [this](const TaskOutcomes& scans) {
      require_import_answers(scans);
      compare_mirrors(sources_, scans);
      start_commit();
    });
  }

  // Stores what a repeated import compares its input with.
  void record_sources(const TaskOutcomes& outcomes) {
    for (const auto& [worker, outcome] : outcomes) {
      (*manifest_.mutable_header()->mutable_source_fingerprints())[worker] =
          compute_listing_fingerprint(outcome.report.dataset_result());
    }
    if (!request_.parity()) return;
    set_source_files(request_, outcomes, manifest_);
    if (const ManifestPointer copy = context_.find_own_output()) refuse_partial_delivery(request_, *copy, manifest_);
  }

  void start_commit() {
    if (request_.parity()) {
      manifest_.mutable_header()->MergeFrom(protection_);
      if (needs_conversion()) {
        return conversion_.start(std::exchange(manifest_, {}), std::exchange(sources_, {}),
                                 std::bind_front(&ImportJob::validate_counts, this));
      }
      return ingest_.start(std::exchange(manifest_, {}), std::move(sources_), request_.compress());
    }
    if (!is_shared()) sources_ = {};
    manifest_.set_has_mirrors(request_.mode() == pb::ImportRequest::mirrored);
    commit_manifest(std::move(manifest_));
  }

  // Any worker can read a shared file instead of one that was lost.
  void commit_manifest(pb::Manifest manifest) {
    pre_commit_.start(std::move(manifest), [this](PreCommitResult result) {
      if (result.lost_file_ids.empty() || !is_shared() ||
          !replace_lost_holders(result.manifest, sources_, context_.get_workers())) {
        return publish_or_fail(context_, std::move(result));
      }
      retries_.record_failure(result.loss_description);
      commit_manifest(std::move(result.manifest));
    });
  }

  void validate_sources(const std::vector<ImportSource>& sources, std::size_t worker_count) const {
    const std::vector<std::string> globs = list_globs(request_);
    for (std::uint32_t index = 0; index < globs.size(); ++index) {
      if (std::ranges::binary_search(sources, index, {}, &ImportSource::glob_index)) continue;
      throw InvalidInputError("glob={} matches no file below the import roots of worker_count={} workers{}",
                              globs[index], worker_count,
                              skipped_.path_count() > 0 ? "; " + storage::describe_skipped_paths(skipped_) : "");
    }
    const std::string subject = fmt::format("glob={}", fmt::join(globs, " + "));
    if (sources.size() > kMaxDatasetFileCount) {
      throw InvalidInputError("{} matches file_count={} files, above max_file_count={}", subject, sources.size(),
                              kMaxDatasetFileCount);
    }
    if (!needs_conversion()) return validate_counts(sources);
    const pb::Replica& holder = std::ranges::find_if(sources, [](const ImportSource& source) {
                                  return source.encoding.has_value();
                                })->holders.front();
    if (!request_.parity()) {
      throw InvalidInputError(
          "worker {} path {} has to be decoded, which needs --parity, because only that copies the files",
          holder.worker(), holder.imported().path());
    }
    record::validate_stream_layout(holder.imported().path(),
                                   {request_.record_size(), request_.header_bytes(), request_.trailer_bytes()});
    // Missing files need not wait for the conversion.
    if (!request_.has_expected_file_count()) return;
    storage::validate_input_counts(subject + " matches", {.file_count = sources.size()},
                                   {.file_count = request_.expected_file_count()}, skipped_);
  }

  void validate_counts(const std::vector<ImportSource>& sources) const {
    const std::string subject = fmt::format("glob={}", fmt::join(list_globs(request_), " + "));
    storage::InputCounts counts;
    for (const ImportSource& source : sources) {
      const pb::Replica& holder = source.holders.front();
      counts.add_file(holder.worker() + ":" + holder.imported().path(), source.record_count);
    }
    validate_dataset_size(subject, counts.record_count, request_.record_size());
    storage::InputExpectation expectation{.allows_empty_files = request_.allow_empty()};
    if (request_.has_expected_file_count()) expectation.file_count = request_.expected_file_count();
    if (request_.has_expected_record_count()) expectation.record_count = request_.expected_record_count();
    storage::validate_input_counts(subject + " matches", counts, expectation, skipped_);
  }

  pb::ImportRequest request_;
  ImportJobContext& context_;
  TaskGroup tasks_;
  PreCommit pre_commit_;
  Ingest ingest_;
  Conversion conversion_;
  RetryBudget retries_;
  StoreFailures store_failures_;
  // Those at the start and at the end of the latest listing.
  std::set<std::uint64_t> changing_export_ids_;
  // Set while the job waits for the cleanup of that export.
  std::optional<FileOfExport> changing_file_;
  double listing_seconds_ = 0;
  pb::DatasetHeader protection_;
  // Until the commit starts, unless the files are shared.
  std::vector<ImportSource> sources_;
  pb::Manifest manifest_;
  std::uint64_t record_count_ = 0;
  pb::SkippedPaths skipped_;
};

}  // namespace

std::unique_ptr<Job> create_import_job(const pb::ImportRequest& request, ImportJobContext& context) {
  return std::make_unique<ImportJob>(request, context);
}

}  // namespace pipesort::coordinator
