#include "storage/partition/key_index_writer.h"
#include "worker/tasks/replica_write_queue.h"

namespace pipesort::worker {
namespace {

void encode_index(TaskRun& run, const pb::Partition& partition, const pb::KeyIndex& index, storage::FileWriter& writer,
                  const std::stop_token& stop) {
  const storage::StorageContext& storage = run.get_context().storage;
  storage::PartitionReader::Options options = run.get_reader_options(/*stream_count=*/1);
  options.first_record = index.first_record();
  options.record_count = index.record_count();
  storage::PartitionReader reader(storage, options, partition, run.get_spec().worker_addresses(), stop);
  storage::KeyIndexEncoder encoder(record::convert_key_fields(run.get_spec().key_index().key()), options.record_size,
                                   index, storage::choose_index_buffer_bytes(storage),
                                   [&](Buffer bytes) { writer.append(std::move(bytes)); });
  while (const Buffer records = reader.read_next(stop)) {
    encoder.add_records(records.get_bytes());
    run.add_processed_bytes(records.size());
  }
  encoder.finish();
}

}  // namespace

void run_key_index_task(TaskRun& run, const std::stop_token& stop) {
  ReplicaWriteQueue writes(run, stop);
  for (const pb::Partition& partition : run.get_spec().key_index().partitions()) {
    for (const pb::KeyIndex& index : partition.key_indexes()) {
      const pb::DataFile& file = index.file();
      writes.write_file(
          run.get_file_info(file), /*worker=*/"", file.replicas().at(0).disk_index(),
          [&](storage::FileWriter& writer, pb::FileResult&) { encode_index(run, partition, index, writer, stop); });
    }
  }
  writes.finish();
}

}  // namespace pipesort::worker
