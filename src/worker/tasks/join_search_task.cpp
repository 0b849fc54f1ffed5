#include <deque>

#include "record/order_checker.h"
#include "storage/partition/frame_index_cache.h"
#include "storage/partition/partition_search.h"
#include "util/concurrency/parallel.h"
#include "worker/tasks/join_input.h"

namespace pipesort::worker {
namespace {

constexpr std::size_t kSearchThreadsPerDisk = 2;
constexpr std::size_t kSearchReaderBytes = 32 * storage::kMaxFetchBytes;

// Answers the queries about one input. Thread-safe.
class JoinInputSearch {
 public:
  JoinInputSearch(TaskRun& run, const record::JoinLayout& layout, int side, std::size_t reader_bytes)
      : run_(run),
        layout_(layout),
        side_(side),
        reader_bytes_(reader_bytes),
        input_(run, run.get_spec().join_search().inputs(side)) {
    for (int index = 0; index < run.get_spec().join_search().inputs(side).sections_size(); ++index)
      searches_.emplace_back(input_.get_header(), std::bind_front(&JoinInputSearch::fetch_records, this, index));
  }

  pb::JoinSearchResult answer_query(const pb::JoinSearchTask::Query& query, const std::stop_token& stop) {
    const int index = input_.find_section(query.ordinal());
    const pb::Section& section = input_.get_section(index);
    pb::JoinSearchResult result;
    result.set_index(query.index());
    if (!query.has_key()) {
      const std::string record =
          fetch_records(index, section.content(), query.ordinal() - section.first_ordinal(), 1, stop);
      result.set_key(record::extract_key(layout_.get_key_fields(side_), std::as_bytes(std::span(record)).data()));
      return result;
    }
    const auto compare_key = [&](std::string_view key) {
      return record::compare_concatenated_keys(layout_.get_concatenated_fields(), layout_.truncate_key(key),
                                               query.key());
    };
    const storage::SearchResult found =
        searches_[index].find_records({[&](std::string_view key) { return compare_key(key) < 0; },
                                       [&](std::string_view key) { return compare_key(key) <= 0; }},
                                      section.content(), stop);
    result.set_preceding_count(found.first_record);
    result.set_equal_count(found.record_count);
    return result;
  }

 private:
  // `partition` is that of the section, or has the file of a key index.
  std::string fetch_records(int section_index, const pb::Partition& partition, std::uint64_t first_record,
                            std::uint64_t record_count, const std::stop_token& stop) try {
    storage::PartitionReader::Options options = input_.get_reader_options(section_index, reader_bytes_);
    options.first_record = first_record;
    options.record_count = record_count;
    options.frame_indexes = &frame_indexes_;
    storage::PartitionReader reader(run_.get_context().storage, options, partition, run_.get_spec().worker_addresses(),
                                    stop);
    std::string records;
    while (const Buffer buffer = reader.read_next(stop))
      records.append(reinterpret_cast<const char*>(buffer.data()), buffer.size());
    run_.add_processed_bytes(records.size());
    return records;
  } catch (const storage::BadReplicaError& error) {
    if (&partition == &input_.get_section(section_index).content()) throw;
    // The search then does without the index.
    throw storage::RemoteReplicaError("{}", error.what());
  }

  TaskRun& run_;
  const record::JoinLayout& layout_;
  const int side_;
  const std::size_t reader_bytes_;
  const JoinInput input_;
  storage::FrameIndexCache frame_indexes_;
  // By section index.
  std::deque<storage::PartitionSearch> searches_;
};

}  // namespace

void run_join_search_task(TaskRun& run, const std::stop_token& stop) {
  const pb::JoinSearchTask& task = run.get_spec().join_search();
  const record::JoinLayout layout(task.inputs(record::kLeft).header(), task.inputs(record::kRight).header(),
                                  task.options());
  const std::size_t thread_count = kSearchThreadsPerDisk * std::max(1, run.get_context().hardware.disks_size());
  std::deque<JoinInputSearch> searches;
  for (const int side : record::kJoinSides)
    searches.emplace_back(run, layout, side, run.get_stream_memory_bytes(thread_count, kSearchReaderBytes));
  const auto answer_query = [&](std::size_t index, const std::stop_token& thread_stop) {
    const pb::JoinSearchTask::Query& query = task.queries(static_cast<int>(index));
    pb::DatasetTaskResult result;
    *result.add_join_search_results() = searches.at(query.side()).answer_query(query, thread_stop);
    run.add_result(result);
  };
  run_in_parallel(task.queries_size(), thread_count, answer_query, stop);
}

}  // namespace pipesort::worker
