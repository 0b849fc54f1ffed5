#include "storage/parity/accumulator.h"

#include <algorithm>
#include <condition_variable>
#include <list>

#include "storage/parity/codec.h"
#include "storage/parity/group_writer.h"
#include "storage/parity/row_window.h"
#include "storage/parity/segment_schedule.h"
#include "storage/parity/service.h"
#include "storage/parity/topology.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/thread_group.h"
#include "util/concurrency/wait.h"
#include "util/random_id.h"
#include "util/slowness.h"

namespace pipesort::storage {
namespace {

// Rows of a merge that disks limit stay open for longer than this, so such a merge never waits. It evens out senders
// that CPU scheduling makes bursty.
constexpr Seconds kMaxRowWait{0.5};
// For ParityPlan.needs_full_rows. A sender that is slower than one unit in this time gets rows of its own.
constexpr Seconds kMaxFullRowWait{5};
constexpr Seconds kRetryInterval = kMaxRowWait / 10;
// Groups that alternate do so after this many rows.
constexpr std::size_t kRowsPerTurn = 4;
// A reader's read-ahead hides that a shorter segment has its data mostly on two disks.
constexpr std::uint64_t kMinAlternatingSegmentBytes = kGiB;

// Alternation between the groups of a layout loads four disks instead of two, and doubles the parity files.
bool needs_alternation(const pb::ParityPlan& plan) {
  return plan.layout_count() == 1 || plan.segment_record_count() * plan.record_size() >= kMinAlternatingSegmentBytes;
}

std::size_t get_buffer_bytes(std::size_t unit_bytes) { return round_up(get_parity_size(unit_bytes), kIoAlignment); }
std::size_t count_receive_buffers(std::size_t row_count) { return std::min<std::size_t>(4, row_count); }
// The others are on their way to the disks.
std::size_t count_open_rows(std::size_t row_count) { return row_count - std::min<std::size_t>(2, row_count / 2); }

struct Unit {
  pb::AddUnitRequest request;
  std::shared_ptr<net::RpcCall> call;
  RowWindow::RowId row_id = 0;
  std::size_t column_index = 0;
  // Empty until it has arrived, and if its connection has broken.
  Buffer payload;
};

// What has happened since the encoder's thread last looked.
struct Events {
  std::list<Unit> offered_units;
  std::list<Unit> received_units;
  // Present once the accumulator has to finish.
  std::optional<std::vector<std::string>> lost_workers;
};

// Passes events from other threads to the encoder's thread, and its result back. It may outlive the encoder.
class Mailbox final : public ParityEndpoint {
 public:
  void add_unit(const pb::AddUnitRequest& request, const std::shared_ptr<net::RpcCall>& call) override {
    post([&](Events& events) { events.offered_units.push_back({request, call}); });
  }

  std::vector<pb::ParityGroup> finish(const std::vector<std::string>& lost_workers,
                                      const std::stop_token& stop) override {
    post([&](Events& events) { events.lost_workers = lost_workers; });
    MutexLock lock(mutex_);
    wait_until(changed_, lock, stop, [&]() REQUIRES(mutex_) { return is_closed_ && has_ended_; });
    if (error_) std::rethrow_exception(error_);
    return groups_;
  }

  // Does nothing after close(). A call that is dropped this way fails.
  template <typename Function>
  void post(Function add_event) {
    const MutexLock lock(mutex_);
    if (is_closed_) return;
    add_event(events_);
    has_events_ = true;
    changed_.notify_all();
  }

  Events wait_for_events(bool has_timeout, const std::stop_token& stop) {
    MutexLock lock(mutex_);
    if (has_timeout) changed_.wait_for(lock, stop, kRetryInterval, [&]() REQUIRES(mutex_) { return has_events_; });
    wait_until(changed_, lock, stop, [&]() REQUIRES(mutex_) { return has_events_ || has_timeout; });
    has_events_ = false;
    return std::exchange(events_, {});
  }

  // Returns the last events.
  Events close() {
    const MutexLock lock(mutex_);
    is_closed_ = true;
    return std::exchange(events_, {});
  }

  void set_result(std::vector<pb::ParityGroup> groups, const std::exception_ptr& error) {
    const MutexLock lock(mutex_);
    groups_ = std::move(groups);
    error_ = error;
    has_ended_ = true;
    changed_.notify_all();
  }

 private:
  Mutex mutex_;
  std::condition_variable_any changed_;
  Events events_ GUARDED_BY(mutex_);
  bool has_events_ GUARDED_BY(mutex_) = false;
  bool is_closed_ GUARDED_BY(mutex_) = false;
  bool has_ended_ GUARDED_BY(mutex_) = false;
  std::vector<pb::ParityGroup> groups_ GUARDED_BY(mutex_);
  std::exception_ptr error_ GUARDED_BY(mutex_);
};

// Posts a unit when its payload has arrived, or when the connection drops the callback that owns this object.
struct Reception {
  Reception(std::shared_ptr<Mailbox> target, Unit pending) : mailbox(std::move(target)), unit(std::move(pending)) {}
  Reception(const Reception&) = delete;
  Reception& operator=(const Reception&) = delete;
  ~Reception() { post(); }

  void post() {
    if (!mailbox) return;
    std::exchange(mailbox, nullptr)->post([&](Events& events) { events.received_units.push_back(std::move(unit)); });
  }

  std::shared_ptr<Mailbox> mailbox;
  Unit unit;
};

struct Layout {
  // Empty if this worker holds no parity of the layout.
  std::list<ParityGroupWriter> writers;
  std::optional<ParityCodec> codec;
  std::vector<std::uint32_t> column_domain_indexes;
  std::size_t written_row_count = 0;
};

struct Row {
  std::size_t layout_index = 0;
  std::vector<Buffer> parity;
  std::vector<std::optional<UnitId>> units;
  // Units that have a column, and whose payload is under way.
  std::size_t pending_count = 0;
  bool is_closed = false;
};

ReplicaTarget choose_target(const pb::ParityPlan& plan, std::uint32_t member_index, std::uint32_t rank,
                            std::size_t parity_index) {
  const pb::ParityMember& member = plan.members(static_cast<int>(member_index));
  const std::vector disk_indexes(member.disk_indexes().begin(), member.disk_indexes().end());
  return {member.worker(), member.address(), choose_parity_disk(disk_indexes, member_index, rank, parity_index)};
}

std::vector<Layout> create_layouts(const StorageContext& context, const pb::ParityPlan& plan,
                                   std::uint32_t member_index) {
  std::vector<Layout> layouts(plan.layout_count());
  for (std::uint32_t index = 0; index < layouts.size(); ++index) {
    const std::optional<AccumulatorRole> role = ParityTopology(plan, index).get_role(member_index);
    if (!role) continue;
    Layout& layout = layouts[index];
    layout.column_domain_indexes = role->column_domain_indexes;
    const std::size_t column_count = role->column_domain_indexes.size();
    layout.codec.emplace(column_count, role->partner_index ? 2 : 1);
    for (std::uint32_t rank = index; rank < index + kGroupsPerLayout; ++rank) {
      std::vector<ReplicaTarget> targets = {choose_target(plan, member_index, rank, 0)};
      if (role->partner_index) targets.push_back(choose_target(plan, *role->partner_index, rank, 1));
      layout.writers.emplace_back(context, plan.dataset_id(), plan.record_size(), column_count, targets);
    }
  }
  return layouts;
}

std::vector<std::size_t> list_column_counts(const std::vector<Layout>& layouts) {
  std::vector<std::size_t> counts(layouts.size());
  std::ranges::transform(layouts, counts.begin(),
                         [](const auto& layout) { return layout.column_domain_indexes.size(); });
  return counts;
}

}  // namespace

// A unit gets its row before it gets a buffer, so that units that wait for a row never keep others from arriving.
class ParityAccumulator::Encoder {
 public:
  Encoder(const StorageContext& context, const pb::ParityPlan& plan, std::uint32_t member_index, std::size_t row_count,
          const std::stop_token& stop)
      : unit_bytes_(plan.unit_record_count() * plan.record_size()),
        alternates_groups_(needs_alternation(plan)),
        layouts_(create_layouts(context, plan, member_index)),
        window_(list_column_counts(layouts_), count_open_rows(row_count),
                plan.needs_full_rows() ? kMaxFullRowWait : kMaxRowWait),
        positions_(count_open_rows(row_count), std::ranges::max(list_column_counts(layouts_))),
        row_pool_(create_pool(context, kMaxParityCount * row_count, stop)),
        receive_pool_(create_pool(context, count_receive_buffers(row_count), stop)) {
    if (plan.needs_full_rows()) window_.ignore_row_age();
    thread_.spawn("parity", [this](const std::stop_token& thread_stop) { run(thread_stop); });
  }

  const std::shared_ptr<Mailbox>& get_mailbox() const { return mailbox_; }

 private:
  std::shared_ptr<BufferPool> create_pool(const StorageContext& context, std::size_t buffer_count,
                                          const std::stop_token& stop) const {
    auto pool = std::make_shared<BufferPool>(context.arena, get_buffer_bytes(unit_bytes_), buffer_count, stop);
    pool->set_release_callback([mailbox = mailbox_] { mailbox->post([](Events&) {}); });
    return pool;
  }

  void run(const std::stop_token& stop) {
    try {
      const std::vector<std::string> lost_workers = encode_until_finish(stop);
      mailbox_->set_result(finish_groups(lost_workers, stop), nullptr);
    } catch (const std::exception&) {
      mailbox_->close();
      mailbox_->set_result({}, std::current_exception());
    }
    waiting_units_.clear();
  }

  std::vector<std::string> encode_until_finish(const std::stop_token& stop) {
    while (true) {
      Events events = mailbox_->wait_for_events(/*has_timeout=*/!waiting_units_.empty(), stop);
      while (!events.received_units.empty()) {
        add_to_row(events.received_units.front());
        events.received_units.pop_front();
      }
      if (events.lost_workers) return std::move(*events.lost_workers);
      // The notices come first, because the waiting units may depend on them.
      events.offered_units.remove_if(
          [this](Unit& unit) { return unit.request.has_sender_ended() && admit_or_refuse(unit); });
      waiting_units_.splice(waiting_units_.end(), events.offered_units);
      waiting_units_.remove_if([this](Unit& unit) { return admit_or_refuse(unit); });
      write_closed_rows();
    }
  }

  // Returns false if the unit has to wait.
  bool admit_or_refuse(Unit& unit) {
    try {
      unit.column_index = find_column(unit);
    } catch (const Error&) {
      unit.call->fail(std::current_exception());
      return true;
    }
    const std::size_t layout_index = unit.request.layout_index();
    if (unit.request.has_sender_ended()) {
      window_.end_column(layout_index, unit.column_index, Clock::now());
      unit.call->reply(pb::PositionWindow());
      return true;
    }
    if (!spare_buffer_) spare_buffer_ = receive_pool_->try_acquire();
    if (spare_parity_.empty()) spare_parity_ = row_pool_->try_acquire_many(kMaxParityCount, 0);
    if (!spare_buffer_) return false;
    const auto row_id = window_.assign_unit(layout_index, unit.column_index, !spare_parity_.empty(), Clock::now());
    if (!row_id) return false;
    unit.row_id = *row_id;
    if (!rows_.contains(*row_id)) rows_[*row_id] = open_row(layout_index);
    ++rows_[*row_id].pending_count;

    const std::shared_ptr<net::RpcCall> call = unit.call;
    call->receive_payload(std::move(spare_buffer_),
                          [reception = std::make_shared<Reception>(mailbox_, std::move(unit))](Buffer payload) {
                            reception->unit.payload = std::move(payload);
                            reception->post();
                          });
    return true;
  }

  std::size_t find_column(const Unit& unit) const {
    const pb::AddUnitRequest& request = unit.request;
    if (request.layout_index() < layouts_.size() && unit.call->get_payload_size() <= unit_bytes_) {
      const Layout& layout = layouts_[request.layout_index()];
      const auto column = std::ranges::find(layout.column_domain_indexes, request.domain_index());
      if (column != layout.column_domain_indexes.end()) {
        if (std::ranges::all_of(layout.writers, &ParityGroupWriter::has_failed_file)) {
          throw UnavailableError("each group of the accumulator has a failed parity file");
        }
        return column - layout.column_domain_indexes.begin();
      }
    }
    throw InvalidInputError("the accumulator has no column for layout_index={} domain_index={} size={}",
                            request.layout_index(), request.domain_index(), unit.call->get_payload_size());
  }

  Row open_row(std::size_t layout_index) {
    const Layout& layout = layouts_[layout_index];
    Row row{.layout_index = layout_index, .parity = std::exchange(spare_parity_, {})};
    row.units.resize(layout.column_domain_indexes.size());
    row.parity.resize(layout.writers.front().get_file_count());
    for (Buffer& buffer : row.parity) {
      buffer.resize(get_parity_size(unit_bytes_));
      std::ranges::fill(buffer.get_bytes(), std::byte{0});
    }
    return row;
  }

  void add_to_row(const Unit& unit) {
    Row& row = rows_.at(unit.row_id);
    --row.pending_count;
    if (!unit.payload) return;
    std::vector<MutableBytes> parity(row.parity.size());
    std::ranges::transform(row.parity, parity.begin(), &Buffer::get_bytes);
    if (!layouts_[row.layout_index].codec->add_unit(unit.column_index, unit.payload.get_bytes(),
                                                    unit.request.checksum(), parity)) {
      return unit.call->fail(std::make_exception_ptr(
          CorruptionError("unit_index={} of file_id={} does not match the checksums of its producer",
                          unit.request.unit_index(), format_id(unit.request.file_id()))));
    }
    row.units[unit.column_index] = UnitId{unit.request.file_id(), unit.request.unit_index()};
    unit.call->reply(positions_.add_position(unit.request.position()));
  }

  void write_closed_rows() {
    for (const RowWindow::RowId row_id : window_.take_closed_rows()) rows_.at(row_id).is_closed = true;
    for (auto entry = rows_.begin(); entry != rows_.end();) {
      const bool is_ready = entry->second.is_closed && entry->second.pending_count == 0;
      if (is_ready) write_row(entry->second);
      entry = is_ready ? rows_.erase(entry) : std::next(entry);
    }
  }

  void write_row(Row& row) {
    if (std::ranges::none_of(row.units, &std::optional<UnitId>::has_value)) return;
    Layout& layout = layouts_[row.layout_index];
    ParityGroupWriter* preferred = &layout.writers.front();
    ParityGroupWriter* other = &layout.writers.back();
    if (alternates_groups_ && layout.written_row_count++ / kRowsPerTurn % 2 == 1) std::swap(preferred, other);
    if (is_slow(preferred->get_bytes_per_second(), other->get_bytes_per_second())) preferred = other;
    preferred->append_row(row.units, std::move(row.parity));
  }

  // Units that are still under way come from lost senders, and are left out.
  std::vector<pb::ParityGroup> finish_groups(const std::vector<std::string>& lost_workers,
                                             const std::stop_token& stop) {
    for (const Unit& unit : mailbox_->close().received_units) add_to_row(unit);
    waiting_units_.clear();
    for (auto& [row_id, row] : std::exchange(rows_, {})) write_row(row);
    std::list<ParityGroupWriter> writers;
    for (Layout& layout : layouts_) writers.splice(writers.end(), layout.writers);
    for (ParityGroupWriter& writer : writers) {
      for (const std::string& worker : lost_workers) writer.drop_worker(worker);
      writer.start_finish();
    }
    std::vector<pb::ParityGroup> groups;
    for (ParityGroupWriter& writer : writers) {
      if (std::optional<pb::ParityGroup> group = writer.finish(stop)) groups.push_back(std::move(*group));
    }
    return groups;
  }

  const std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  const std::size_t unit_bytes_;
  const bool alternates_groups_;
  std::vector<Layout> layouts_;
  RowWindow window_;
  SenderPositions positions_;
  const std::shared_ptr<BufferPool> row_pool_;
  const std::shared_ptr<BufferPool> receive_pool_;
  // Taken from the pools for the next row and the next unit.
  std::vector<Buffer> spare_parity_;
  Buffer spare_buffer_;
  std::list<Unit> waiting_units_;
  std::map<RowWindow::RowId, Row> rows_;
  ThreadGroup thread_;
};

std::size_t get_accumulator_memory_bytes(std::size_t unit_bytes, std::size_t row_count) {
  const std::size_t forwarded_count = std::min<std::size_t>(3, row_count - kMinAccumulatorRowCount);
  return (kMaxParityCount * row_count + count_receive_buffers(row_count) + forwarded_count) *
         get_buffer_bytes(unit_bytes);
}

std::size_t count_accumulator_rows(std::size_t unit_bytes, std::size_t memory_bytes) {
  std::size_t row_count =
      std::max(kMinAccumulatorRowCount, memory_bytes / (kMaxParityCount * get_buffer_bytes(unit_bytes)));
  while (row_count > kMinAccumulatorRowCount && get_accumulator_memory_bytes(unit_bytes, row_count) > memory_bytes)
    --row_count;
  return row_count;
}

ParityAccumulator::ParityAccumulator(const StorageContext& context, ParityService& service, const pb::ParityPlan& plan,
                                     std::size_t row_count, const std::stop_token& stop)
    : service_(service), encoding_id_(plan.encoding_id()) {
  const auto self =
      std::ranges::find_if(plan.members(), [&](const auto& member) { return context.is_local(member.worker()); });
  if (self == plan.members().end() || row_count == 0) return;
  encoder_ = std::make_unique<Encoder>(context, plan, self - plan.members().begin(), row_count, stop);
  service_.add_endpoint(encoding_id_, encoder_->get_mailbox());
}

ParityAccumulator::~ParityAccumulator() { service_.remove_endpoint(encoding_id_); }

}  // namespace pipesort::storage
