#include "worker/tasks/object_export_task.h"

#include "util/concurrency/wait.h"
#include "util/logging.h"
#include "worker/tasks/object_export_prefix.h"
#include "worker/tasks/object_export_writer.h"
#include "worker/tasks/object_store.h"

namespace pipesort::worker {
namespace {

void run_object_export_step(TaskRun& run, pb::ExportResult& result, const std::stop_token& stop) {
  const pb::ExportTask& task = run.get_spec().export_();
  const net::ObjectUrl url = net::parse_object_url(task.directory());
  const std::unique_ptr<net::S3Client> client =
      create_s3_client(run.get_context(), net::Access::kWrite, url,
                       task.step() == pb::ExportTask::inspect ? RetryLimit::kShort : RetryLimit::kLong);
  const ObjectExportPrefix prefix(*client, url, stop);
  switch (task.step()) {
    case pb::ExportTask::inspect:
      for (const pb::ExportGeneration& cleanup : task.cleanups()) {
        if (!cleanup.has_objects() || cleanup.paths(0) != task.directory()) continue;
        prefix.clean_generation(cleanup);
        result.add_cleaned_ids(cleanup.id());
      }
      *result.mutable_objects() = prefix.inspect();
      return;
    case pb::ExportTask::prepare:
      *result.mutable_objects()->mutable_generation() = prefix.start_marker_uploads(task.objects());
      return;
    case pb::ExportTask::write:
      return upload_export_objects(run, *client, url, stop);
    case pb::ExportTask::check:
      return prefix.check_uploads(task.objects());
    case pb::ExportTask::remove:
      *result.mutable_objects()->mutable_generation() = prefix.remove_replaced_marker(task.objects());
      return;
    case pb::ExportTask::seal:
      return prefix.complete_uploads(task.objects());
    case pb::ExportTask::stage:
      *result.mutable_objects()->mutable_generation() = prefix.stage_marker(task.objects(), task.marker());
      return;
    case pb::ExportTask::publish:
      return result.mutable_objects()->set_has_marker_conflict(!prefix.try_publish(task.objects(), task.marker()));
    default:
      throw InvalidInputError("export to an object store has unknown step={}", static_cast<int>(task.step()));
  }
}

}  // namespace

void run_object_export_task(TaskRun& run, const std::stop_token& stop) {
  pb::DatasetTaskResult result;
  run_object_export_step(run, *result.mutable_export_(), stop);
  run.add_result(result);
}

void run_object_cleanups(TaskRun& run, const std::stop_token& stop) {
  pb::DatasetTaskResult result;
  for (const pb::ExportGeneration& cleanup : run.get_spec().export_().cleanups()) {
    if (!cleanup.has_objects()) continue;
    try {
      const net::ObjectUrl url = net::parse_object_url(cleanup.paths(0));
      if (may_access_object(run.get_context(), net::Access::kWrite, url)) {
        const auto client = create_s3_client(run.get_context(), net::Access::kWrite, url, RetryLimit::kShort);
        ObjectExportPrefix(*client, url, stop).clean_generation(cleanup);
      }
    } catch (const Error& error) {
      throw_if_cancelled(stop);
      const auto* refusal = dynamic_cast<const net::StoreRefusalError*>(&error);
      if (refusal == nullptr || refusal->get_store_code() != "NoSuchBucket") {
        spdlog::warn("export_cleanup_failed error={}", quote_log_value(error.what()));
        continue;
      }
    }
    result.mutable_export_()->add_cleaned_ids(cleanup.id());
  }
  run.add_result(result);
}

}  // namespace pipesort::worker
