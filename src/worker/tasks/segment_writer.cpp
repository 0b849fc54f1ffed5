#include "worker/tasks/segment_writer.h"

namespace pipesort::worker {

SegmentWriter::SegmentWriter(TaskRun& run, const pb::OutputSegment& segment, std::uint64_t stripe_record_count,
                             UnitFileWriter::Options file_options, const std::vector<record::KeyField>& key)
    : run_(run), segment_(segment), file_options_(std::move(file_options)) {
  partition_.set_stripe_record_count(stripe_record_count);
  if (key.empty() || segment.files().empty()) return;
  order_checker_.emplace(file_options_.record_size, key);
  index_writer_.emplace(run.get_context().storage, run.get_file_info(/*file_id=*/0, segment.max_record_count()), key);
}

void SegmentWriter::append(Buffer stripe, const std::stop_token& stop) {
  const std::size_t record_size = file_options_.record_size;
  // The ordinals make it differ between mirrors whose records are in another order.
  if (segment_.files().empty()) return tally_.add_consecutive(stripe.get_bytes(), record_size, tally_.record_count);
  tally_.add_without_ordinals(stripe.get_bytes(), record_size);
  if (order_checker_) order_checker_->check_without_ordinals(stripe.get_bytes());
  if (index_writer_) index_writer_->add_records(stripe.get_bytes());
  const int index = partition_.stripe_file_indexes_size() % segment_.files_size();
  partition_.add_stripe_file_indexes(index);
  if (index == partition_.files_size()) open_file();
  pb::DataFile& description = *partition_.mutable_files(index);
  description.set_record_count(description.record_count() + stripe.size() / record_size);
  run_file_step(index, [&](File& file) { file.units->append(std::move(stripe), stop); });
}

void SegmentWriter::start_finish(const std::stop_token& stop) {
  if (index_writer_) index_writer_->end_partition();
  for (int index = 0; index < partition_.files_size(); ++index) {
    run_file_step(index, [&](File& file) {
      if (const auto frames = file.units->append_rest(stop))
        *partition_.mutable_files(index)->mutable_frames() = *frames;
      file.units.reset();
      file.writer->start_finish();
    });
  }
}

pb::Partition SegmentWriter::finish(const std::stop_token& stop) {
  for (int index = 0; index < partition_.files_size(); ++index) {
    run_file_step(index, [&](File& file) {
      *partition_.mutable_files(index)->mutable_replicas() = file.writer->finish(stop).replicas();
    });
  }
  if (index_writer_) index_writer_->finish({&partition_, 1}, stop);
  if (order_checker_) {
    partition_.set_first_key(order_checker_->get_first_key());
    partition_.set_last_key(order_checker_->get_last_key());
  }
  *partition_.mutable_tally() = tally_.to_message();
  return std::move(partition_);
}

void SegmentWriter::open_file() {
  const pb::DataFile& planned = *partition_.add_files() = segment_.files(static_cast<int>(files_.size()));
  File& file = files_.emplace_back();
  file.writer = std::make_unique<storage::FileWriter>(
      run_.get_context().storage, run_.get_file_info(planned.id(), /*record_count=*/0),
      storage::get_replica_targets(planned, run_.get_spec().worker_addresses()));
  file_options_.parity_source = {planned.id(), planned.replicas(0).worker(), segment_.layout_index()};
  file.units.emplace(file_options_, *file.writer);
}

void SegmentWriter::run_file_step(int index, const std::function<void(File&)>& write) {
  File& file = files_[index];
  try {
    if (file.writer) write(file);
  } catch (const IoError& error) {
    run_.add_file_failure(partition_.files(index).id(), error);
    partition_.mutable_files(index)->clear_replicas();
    file.units.reset();
    file.writer.reset();
  }
}

}  // namespace pipesort::worker
