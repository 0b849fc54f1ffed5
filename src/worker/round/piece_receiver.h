#pragma once

#include <atomic>
#include <stop_token>

#include "exchange/exchange.h"
#include "sort/buckets/bucket_writer.h"
#include "sort/buckets/piece_ledger.h"
#include "worker/round/round.h"

namespace pipesort::worker {

// The threads of a member's receiving half in a distribution round: stores the arriving pieces in its holder's buckets.
class PieceReceiver {
 public:
  // The arguments must outlive the receiver.
  PieceReceiver(Round& round, exchange::Exchange& exchange) : round_(round), exchange_(exchange) {}

  // Ends with RoundMachine::finish_merge(), once the member is sealed or the round truncated. The holder then has the
  // complete pieces, or has failed if one of its disks is too slow for the merge. Call it once, after the ranges have
  // arrived. Throws the errors of the store and of PieceLedger.
  void receive(const std::stop_token& stop);
  // Thread-safe.
  void fill_progress(pb::RoundProgress& progress) const { progress.set_received_record_count(received_record_count_); }

 private:
  pb::RoundResult store_pieces(Holder& holder, const std::stop_token& stop);
  void store_pages(sort::BucketWriter& writer, std::size_t lane_index, sort::PieceLedger& ledger,
                   const std::stop_token& stop);
  // Keeps `error` set to the latest result of a BucketDiskCheck, until `stop` is requested.
  void check_disks(std::exception_ptr& error, const std::stop_token& stop);

  Round& round_;
  exchange::Exchange& exchange_;
  std::atomic<std::uint64_t> received_record_count_ = 0;
  // Includes the wait for memory.
  std::atomic<double> store_seconds_ = 0;
  Mutex ledger_mutex_;
};

}  // namespace pipesort::worker
