#pragma once

#include <cmath>
#include <vector>

#include "util/median.h"

// The one definition of "slow", for disks, links and processors. A part's rate is the work that it does per second in
// which it has work (RateMeter). It is slow if that is below the typical rate of its peers by more than kSlowFactor.
namespace pipesort {

// Equal parts under load have been measured to differ by less than this factor. See journal/slow-links.md.
inline constexpr double kSlowFactor = 1.5;
// Healthy parts fall behind their peers for a second or two, so a rate is a mean over about this much busy time.
inline constexpr double kRateWindowSeconds = 3;

// A dead or hung part has the rate zero. Nothing is slow while `typical_rate` is zero, which means unknown.
constexpr bool is_slow(double rate, double typical_rate) { return kSlowFactor * rate < typical_rate; }

// Returns the upper median of the positive `rates`, or zero if there are none.
inline double find_typical_rate(std::vector<double> rates) {
  std::erase_if(rates, [](double rate) { return rate <= 0; });
  return find_median(std::move(rates), std::greater());
}

// Recent work divided by recent busy time. Samples lose weight with later busy time, so idle time changes nothing.
// Not thread-safe.
class RateMeter {
 public:
  RateMeter() = default;
  // For a part that needs a longer window, such as a hard disk with a write cache.
  explicit RateMeter(double window_seconds) : window_seconds_(window_seconds) {}

  // `work` is zero for time in which a request has been pending without a result.
  void add_sample(double work, double busy_seconds) {
    // What lies a whole window back keeps 5% of its weight.
    const double decay = std::exp(-3 * busy_seconds / window_seconds_);
    weighted_work_ = decay * weighted_work_ + work;
    weighted_seconds_ = decay * weighted_seconds_ + busy_seconds;
    busy_seconds_ += busy_seconds;
  }

  // Returns whether the samples cover a whole window.
  bool has_evidence() const { return busy_seconds_ >= window_seconds_; }

  // Zero before the first sample.
  double get_rate() const { return weighted_seconds_ > 0 ? weighted_work_ / weighted_seconds_ : 0; }

 private:
  double window_seconds_ = kRateWindowSeconds;
  double weighted_work_ = 0;
  double weighted_seconds_ = 0;
  double busy_seconds_ = 0;
};

}  // namespace pipesort
