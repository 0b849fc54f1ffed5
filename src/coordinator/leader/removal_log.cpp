#include "coordinator/leader/removal_log.h"

#include <algorithm>

#include "util/fingerprint.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxRemovalCount = 1000;

}  // namespace

RemovalLog::RemovalLog(TermState& term, std::vector<pb::RemovalRecord> records)
    : term_(term), records_(std::make_move_iterator(records.begin()), std::make_move_iterator(records.end())) {
  std::ranges::sort(records_, {}, &pb::RemovalRecord::sequence);
}

const pb::DatasetList* RemovalLog::find_result(std::uint64_t request_id, const std::string& subject) const {
  const auto record = std::ranges::find_if(records_, [&](const pb::RemovalRecord& candidate) {
    return candidate.request_id() == request_id && candidate.subject_fingerprint() == compute_fingerprint(subject);
  });
  return record == records_.end() ? nullptr : &record->removed();
}

void RemovalLog::stage_result(std::uint64_t request_id, const std::string& subject, const pb::DatasetList& removed) {
  if (request_id == 0) return;
  const std::uint64_t sequence = records_.empty() ? 1 : records_.back().sequence() + 1;
  pb::RemovalRecord& record = records_.emplace_back();
  record.set_sequence(sequence);
  record.set_request_id(request_id);
  record.set_subject_fingerprint(compute_fingerprint(subject));
  for (const pb::DatasetStatus& dataset : removed.datasets()) {
    record.mutable_removed()->add_datasets()->set_name(dataset.name());
  }
  term_.catalog.put(make_catalog_key(kRemovalPrefix, sequence), record);
  for (; records_.size() > kMaxRemovalCount; records_.pop_front()) {
    term_.catalog.erase(make_catalog_key(kRemovalPrefix, records_.front().sequence()));
  }
}

}  // namespace pipesort::coordinator
