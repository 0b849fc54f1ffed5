#include "worker/round/partition_lanes.h"

#include <list>

#include "util/clock.h"
#include "util/concurrency/blocked_time.h"

namespace pipesort::worker {
namespace {

// Returns the rate by which the compressor judges whether the network is the limit. A full uplink gives some senders
// far less than their share, and their plain pages would slow all others. So records that are known to compress count
// with their plain size there.
double get_compression_threshold_rate(const Round& round) {
  const double rate = round.get_network_bytes_per_second();
  return rate == round.spec.uplink_share_bytes_per_second() ? rate / round.shape.compression_ratio : rate;
}

}  // namespace

void PartitionLane::flush_filter() {
  if (filter)
    filter->flush([this](Bytes records) REQUIRES(mutex) { partitioner->add_tagged_records(table.value(), records); });
}

PartitionLanes::PartitionLanes(const Round& round, exchange::Exchange& exchange, const std::stop_token& stop)
    : round_(round),
      exchange_(exchange),
      page_pool_(exchange.create_send_pool(round.settings.send_page_count, stop)),
      compressor_(round.get_page_format(), get_compression_threshold_rate(round)),
      lanes_(round.settings.partition_thread_count) {}

std::span<PartitionLane> PartitionLanes::open(const std::stop_token& stop) {
  for (PartitionLane& lane : lanes_) {
    const MutexLock lock(lane.mutex);
    sort::Partitioner::AcquirePage acquire = std::bind_front(&PartitionLanes::acquire_page, this, stop);
    sort::Partitioner::SendPage send = [this](std::uint32_t exchange_index, Buffer page) {
      const bool is_own = round_.peer_indexes[exchange_index] == round_.spec.member_index();
      if (!is_own || !round_.own_page_route.try_deliver(page.get_bytes())) send_page(exchange_index, std::move(page));
    };
    if (round_.spec.kind() == pb::distribution_round) {
      sort::PieceFramer& framer = lane.framer.emplace(round_.format.get_tagged_size(), acquire, send);
      acquire = std::bind_front(&sort::PieceFramer::acquire_page, &framer);
      send = std::bind_front(&sort::PieceFramer::send_page, &framer);
    }
    lane.partitioner.emplace(round_.shape.get_target_count(), acquire, send);
    if (round_.filter && round_.spec.kind() != pb::merge_round)
      lane.filter.emplace(*round_.filter, round_.spec.filter().combiner_bytes() / lanes_.size());
  }
  return lanes_;
}

// The lanes are locked first, because taking the marker opens the next step, whose pages could block the flush. The
// analysis cannot follow a container of locks.
exchange::Marker PartitionLanes::send_marker(const std::function<exchange::Marker()>& take_marker)
    NO_THREAD_SAFETY_ANALYSIS {
  std::list<MutexLock> locks;
  for (PartitionLane& lane : lanes_) locks.emplace_back(lane.mutex);
  for (PartitionLane& lane : lanes_) lane.flush_filter();
  const exchange::Marker marker = take_marker();
  for (PartitionLane& lane : lanes_) lane.partitioner->flush();
  exchange_.send_marker(marker);
  return marker;
}

void PartitionLanes::release_memory() {
  lanes_.clear();
  page_pool_.reset();
}

Buffer PartitionLanes::acquire_page(const std::stop_token& stop) {
  if (Buffer page = page_pool_->try_acquire()) return page;
  const ScopedBlock block(Blocker::kGrants);
  const Stopwatch stopwatch;
  Buffer page = page_pool_->acquire(stop);
  page_wait_seconds_ += stopwatch.get_seconds();
  compressor_.record_wait(stopwatch.get_seconds());
  return page;
}

void PartitionLanes::send_page(std::uint32_t exchange_index, Buffer page) {
  if (round_.peer_indexes[exchange_index] != round_.spec.member_index()) compressor_.prepare_page(page);
  exchange_.send(exchange_index, std::move(page));
}

}  // namespace pipesort::worker
