#include "storage/parity/scrub.h"
#include "util/fingerprint.h"
#include "util/random_id.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {

void run_parity_scrub_task(TaskRun& run, const std::stop_token& stop) {
  const storage::PartitionReader::Options options = run.get_reader_options(1, run.get_spec().scrub_parity());
  const auto on_progress = std::bind_front(&TaskRun::add_processed_bytes, &run);
  if (!options.parity) return;
  for (const pb::ParityGroup& group : options.parity->get_index().get_manifest().parity_groups()) {
    run.run_scrub_check(storage::ScrubLog::Check::kParity, compute_fingerprint(group.SerializeAsString()), [&] {
      const std::map<std::uint64_t, std::string> differences = storage::scrub_parity_group(
          *options.parity, group, run.get_context().storage.arena, options.memory_bytes, on_progress, stop);
      for (const auto& [file_id, difference] : differences) {
        run.add_file_failure(file_id,
                             CorruptionError("parity file_id={} is wrong: {}", format_id(file_id), difference));
      }
      return differences.empty();
    });
  }
}

}  // namespace pipesort::worker
