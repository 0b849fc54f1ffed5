#include "worker/tasks/dataset_task.h"

#include "net/s3/s3_session.h"
#include "worker/tasks/convert_task.h"
#include "worker/tasks/object_listing.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

class DatasetTask final : public Task {
 public:
  DatasetTask(const WorkerContext& context, pb::DatasetTaskSpec spec) : run_(context, std::move(spec)) {}

  void run(const std::stop_token& stop) override {
    try {
      dispatch(stop);
    } catch (const net::StoreUnavailableError&) {
      pb::DatasetTaskResult result;
      result.set_is_store_unavailable(true);
      run_.add_result(result);
      has_ended_ = true;
      throw;
    } catch (...) {
      has_ended_ = true;
      throw;
    }
    has_ended_ = true;
  }

  void fill_report(pb::TaskReport& report, bool /*is_first_report*/) override {
    report.set_processed_bytes(run_.get_processed_bytes());
    // A failed task reports what it has finished, so that a retry need not repeat that.
    if (has_ended_) *report.mutable_dataset_result() = run_.get_result();
  }

 private:
  void dispatch(const std::stop_token& stop) {
    switch (run_.get_spec().kind_case()) {
      case pb::DatasetTaskSpec::kGenerate:
        return run_generate_task(run_, stop);
      case pb::DatasetTaskSpec::kCopy:
        return run_copy_task(run_, stop);
      case pb::DatasetTaskSpec::kConfirm:
        return run_confirm_task(run_, stop);
      case pb::DatasetTaskSpec::kDiscard:
        return run_discard_task(run_, stop);
      case pb::DatasetTaskSpec::kOpenParity:
        return run_open_parity_task(run_, stop);
      case pb::DatasetTaskSpec::kSendParity:
        return run_send_parity_task(run_, stop);
      case pb::DatasetTaskSpec::kFinishParity:
        return run_finish_parity_task(run_, stop);
      case pb::DatasetTaskSpec::kScrubParity:
        return run_parity_scrub_task(run_, stop);
      case pb::DatasetTaskSpec::kList:
        return is_object_list_task(run_.get_spec().list()) ? run_object_list_task(run_, stop)
                                                           : run_list_task(run_, stop);
      case pb::DatasetTaskSpec::kScan:
        return run_scan_task(run_, stop);
      case pb::DatasetTaskSpec::kExport:
        return run_export_task(run_, stop);
      case pb::DatasetTaskSpec::kCalibrate:
        return run_calibrate_task(run_, stop);
      case pb::DatasetTaskSpec::kProbe:
        return run_probe_task(run_, stop);
      case pb::DatasetTaskSpec::kIngest:
        return run_ingest_task(run_, stop);
      case pb::DatasetTaskSpec::kKeyIndex:
        return run_key_index_task(run_, stop);
      case pb::DatasetTaskSpec::kConvert:
        return run_convert_task(run_, stop);
      case pb::DatasetTaskSpec::kJoinSearch:
        return run_join_search_task(run_, stop);
      case pb::DatasetTaskSpec::kJoin:
        return run_join_task(run_, stop);
      case pb::DatasetTaskSpec::KIND_NOT_SET:
        break;
    }
    throw Error(ErrorCode::kFailed, "dataset task has a kind that this version of the worker does not know");
  }

  TaskRun run_;
  std::atomic<bool> has_ended_ = false;
};

}  // namespace

std::unique_ptr<Task> create_dataset_task(const WorkerContext& context, pb::DatasetTaskSpec spec) {
  return std::make_unique<DatasetTask>(context, std::move(spec));
}

}  // namespace pipesort::worker
