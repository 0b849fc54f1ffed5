#include "worker/tasks/segment_writer.h"

#include <algorithm>

#include "storage/files/file_store.h"

namespace pipesort::worker {

SegmentWriter::SegmentWriter(TaskRun& run, const pb::OutputSegment& segment, std::uint64_t stripe_record_count,
                             UnitFileWriter::Options file_options, const std::vector<record::KeyField>& key)
    : run_(run), segment_(segment), file_options_(std::move(file_options)), record_counts_(segment.files_size()) {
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
  const int planned_index = choose_planned_file(stripe.size());
  record_counts_[planned_index] += stripe.size() / record_size;
  const int index = find_or_open_file(segment_.files(planned_index));
  partition_.add_stripe_file_indexes(index);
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

int SegmentWriter::choose_planned_file(std::size_t stripe_bytes) const {
  const storage::StorageContext& storage = run_.get_context().storage;
  const auto is_local = [&](const pb::DataFile& file) { return storage.is_local(file.replicas(0).worker()); };
  const auto smallest_index = static_cast<int>(std::ranges::min_element(record_counts_) - record_counts_.begin());
  if (!std::ranges::all_of(segment_.files(), is_local)) return smallest_index;
  try {
    const std::size_t disk_index = storage.store->get_disks().choose_write_disk(stripe_bytes);
    for (int index = 0; index < segment_.files_size(); ++index) {
      if (segment_.files(index).replicas(0).disk_index() == disk_index &&
          record_counts_[index] < segment_.max_file_record_count())
        return index;
    }
  } catch (const IoError&) {
    // The write reports that no disk is usable.
    return smallest_index;
  }
  return smallest_index;
}

int SegmentWriter::find_or_open_file(const pb::DataFile& planned) {
  const auto& opened = partition_.files();
  const auto index = static_cast<int>(std::ranges::find(opened, planned.id(), &pb::DataFile::id) - opened.begin());
  if (index < opened.size()) return index;
  *partition_.add_files() = planned;
  File& file = files_.emplace_back();
  file.writer = std::make_unique<storage::FileWriter>(
      run_.get_context().storage, run_.get_file_info(planned.id(), /*record_count=*/0),
      storage::get_replica_targets(planned, run_.get_spec().worker_addresses()));
  file_options_.parity_source = {planned.id(), planned.replicas(0).worker(), segment_.layout_index()};
  file.units.emplace(file_options_, *file.writer);
  return index;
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
