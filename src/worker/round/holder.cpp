#include "worker/round/holder.h"

#include <utility>

#include "plan/bucket_settings.h"
#include "util/error.h"
#include "util/random_id.h"

namespace pipesort::worker {
namespace {

class HolderTask final : public Task {
 public:
  HolderTask(WorkerContext context, std::shared_ptr<Holder> holder, std::size_t heap_bytes)
      : context_(std::move(context)), holder_(std::move(holder)), heap_bytes_(heap_bytes) {}
  ~HolderTask() override { holder_->close(); }

  void run(const std::stop_token& stop) override {
    context_.report_success();
    heap_allowance_ = context_.storage.arena->withhold(heap_bytes_, stop);
    holder_->get_store().run(context_.storage.arena, stop);
  }

  void fill_report(pb::TaskReport& report, bool is_first_report) override {
    holder_->fill_report(report, is_first_report);
  }

 private:
  const WorkerContext context_;
  Buffer heap_allowance_;
  const std::shared_ptr<Holder> holder_;
  const std::size_t heap_bytes_;
};

}  // namespace

Holder::Holder(const pb::HolderSpec& spec, io::DiskSet& disks, std::function<void()> notify)
    : store_(std::make_shared<sort::BucketStore>(record::SortKeyFormat(spec.record_size(), spec.key()), disks,
                                                 plan::get_store_settings(spec))),
      memory_bytes_(plan::get_bucket_store_bytes(spec)),
      notify_(std::move(notify)) {}

const sort::BucketLayout& Holder::set_buckets(const std::vector<sort::Bucket>& buckets) {
  const MutexLock lock(mutex_);
  return layout_ ? *layout_ : layout_.emplace(store_->get_format(), buckets, store_->get_settings().step_count);
}

const sort::BucketLayout* Holder::find_layout() const {
  const MutexLock lock(mutex_);
  return layout_ ? &*layout_ : nullptr;
}

void Holder::add_round(pb::HeldPieces pieces, sort::BucketContents contents) {
  pieces.mutable_bucket_record_counts()->Add(contents.record_counts.begin(), contents.record_counts.end());
  const MutexLock lock(mutex_);
  if (!notify_) return;
  const std::uint64_t round_id = pieces.round_id();
  rounds_[round_id] = {std::move(pieces), std::make_shared<sort::BucketContents>(std::move(contents))};
  is_reported_ = false;
  notify_();
}

std::vector<std::shared_ptr<const sort::BucketContents>> Holder::keep_rounds(
    const google::protobuf::RepeatedField<std::uint64_t>& round_ids) {
  const MutexLock lock(mutex_);
  std::erase_if(rounds_, [&](const auto& entry) { return std::ranges::count(round_ids, entry.first) == 0; });
  std::vector<std::shared_ptr<const sort::BucketContents>> contents;
  for (const std::uint64_t round_id : round_ids) {
    if (!rounds_.contains(round_id)) throw CorruptionError("the buckets of round {} are gone", format_id(round_id));
    contents.push_back(rounds_.at(round_id).contents);
  }
  return contents;
}

void Holder::fill_report(pb::TaskReport& report, bool is_first_report) {
  const MutexLock lock(mutex_);
  if (std::exchange(is_reported_, true) && !is_first_report) return;
  pb::HolderReport& holder = *report.mutable_holder();
  for (const auto& [round_id, round] : rounds_) *holder.add_rounds() = round.pieces;
}

void Holder::close() {
  store_->fail(std::make_exception_ptr(UnavailableError("the bucket store has been released")));
  const MutexLock lock(mutex_);
  notify_ = nullptr;
  rounds_.clear();
}

std::unique_ptr<Task> HolderTable::create_task(const WorkerContext& context, const pb::TaskSpec& spec) {
  std::erase_if(holders_, [](const auto& entry) { return entry.second.holder.expired(); });
  auto holder = std::make_shared<Holder>(spec.holder(), *context.disks, context.notify);
  holders_[spec.task_id()] = {spec.job_id(), holder};
  return std::make_unique<HolderTask>(context, std::move(holder), spec.holder().heap_bytes());
}

std::shared_ptr<Holder> HolderTable::find_holder(std::uint64_t store_id) const {
  if (store_id == 0) return nullptr;
  const auto entry = holders_.find(store_id);
  std::shared_ptr<Holder> holder = entry != holders_.end() ? entry->second.holder.lock() : nullptr;
  if (!holder) throw UnavailableError("bucket store {} does not exist", format_id(store_id));
  return holder;
}

std::size_t HolderTable::sum_memory_bytes(const pb::TaskSpec& task) const {
  std::size_t bytes = 0;
  for (const auto& [store_id, entry] : holders_) {
    if (!task.is_repair() && entry.job_id != task.job_id()) continue;
    if (const std::shared_ptr<Holder> holder = entry.holder.lock()) bytes += holder->get_memory_bytes();
  }
  return bytes;
}

}  // namespace pipesort::worker
