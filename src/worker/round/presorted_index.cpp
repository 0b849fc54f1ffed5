#include "worker/round/presorted_index.h"

#include <algorithm>

#include "plan/ranges/presorted_input.h"
#include "sort/partition/key_range.h"

namespace pipesort::worker {

PresortedIndex::PresortedIndex(const InputLayout& input) : input_(input) {
  // By input index, and then by ordinal.
  std::map<std::uint32_t, std::map<std::uint64_t, Chunk>> stripes;
  for (std::size_t index = 0; index < input.get_file_count(); ++index) {
    if (!input.is_presorted(index)) continue;
    for (std::uint64_t first = 0; first < input.get_file(index).record_count();) {
      const Chunk stripe = input.make_chunk(index, first, UINT64_MAX);
      stripes[input.get_file(index).input_index()].emplace(input.get_first_ordinal(stripe), stripe);
      first += stripe.record_count;
    }
  }
  for (const auto& [input_index, input_stripes] : stripes) choose_probes(input_index, input_stripes, stripes.size());
}

void PresortedIndex::choose_probes(std::uint32_t input_index, const std::map<std::uint64_t, Chunk>& stripes,
                                   std::size_t input_count) {
  std::uint64_t record_count = 0;
  for (const auto& [ordinal, stripe] : stripes) record_count += stripe.record_count;
  const auto bytes = static_cast<double>(record_count * input_.get_spec().record_size());
  const std::uint64_t probe_count = std::min(record_count, plan::choose_probe_count(bytes, input_count));
  probes_by_input_[input_index].record_interval = static_cast<double>(record_count) / static_cast<double>(probe_count);
  auto stripe = stripes.begin();
  std::uint64_t stripe_start = 0;
  for (std::uint64_t index = 0; index <= probe_count; ++index) {
    const std::uint64_t position = std::min(record_count * index / probe_count, record_count - 1);
    for (; position >= stripe_start + stripe->second.record_count; ++stripe)
      stripe_start += stripe->second.record_count;
    probes_.push_back({stripe->second.file_index, stripe->second.first_record + position - stripe_start, 1});
  }
}

void PresortedIndex::set_sort_key(const Chunk& probe, std::string sort_key) {
  probes_by_input_.at(input_.get_file(probe.file_index).input_index()).sort_keys[input_.get_first_ordinal(probe)] =
      std::move(sort_key);
}

void PresortedIndex::summarize(pb::SampleSummary& summary) const {
  for (const auto& [input_index, probes] : probes_by_input_) {
    pb::SampleSummary& part = *summary.add_presorted_inputs();
    part.set_quantile_size(probes.sort_keys.begin()->second.size());
    part.set_quantile_weight(probes.record_interval);
    for (const auto& [ordinal, key] : probes.sort_keys) {
      // If each record is a probe, then the last one is a quantile too.
      if (ordinal == probes.sort_keys.rbegin()->first && probes.record_interval > 1) break;
      const auto contains_key = [&key = key](const pb::KeyRange& range) {
        return key >= range.lower() && sort::is_below_upper_bound(key, range);
      };
      if (std::ranges::any_of(input_.get_spec().unfinished_ranges(), contains_key))
        part.mutable_quantiles()->append(key);
    }
  }
}

std::pair<std::string_view, std::string_view> PresortedIndex::find_key_bounds(const Chunk& chunk) const {
  const auto& sort_keys = probes_by_input_.at(input_.get_file(chunk.file_index).input_index()).sort_keys;
  const std::uint64_t first_ordinal = input_.get_first_ordinal(chunk);
  return {std::prev(sort_keys.upper_bound(first_ordinal))->second,
          sort_keys.lower_bound(first_ordinal + chunk.record_count - 1)->second};
}

bool PresortedIndex::may_have_key_in(const Chunk& chunk, const sort::KeyRangeMessages& ranges) const {
  const std::pair<std::string_view, std::string_view> keys = find_key_bounds(chunk);
  return std::ranges::any_of(ranges, [&](const pb::KeyRange& range) {
    return sort::is_below_upper_bound(keys.first, range) &&
           keys.second >= std::string_view(range.lower()).substr(0, keys.second.size());
  });
}

std::uint32_t PresortedIndex::find_step(const Chunk& chunk, const pb::RoundUpdate& update) const {
  if (update.reread().step_count() == 0) return 0;
  const auto [lowest_key, highest_key] = find_key_bounds(chunk);
  for (const pb::KeyRange& range : update.ranges()) {
    const std::string_view upper = std::string_view(range.upper()).substr(0, highest_key.size());
    if (lowest_key < range.lower() || (!upper.empty() && highest_key >= upper)) continue;
    const auto& cuts = update.reread().ranges(static_cast<int>(range.member_index())).keys();
    return std::ranges::upper_bound(cuts, lowest_key) - cuts.begin();
  }
  return 0;
}

}  // namespace pipesort::worker
