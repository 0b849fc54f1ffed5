#include "power_loss/history_checker.h"

#include <algorithm>

#include "io/file_system.h"
#include "temporary_directory.h"

namespace pipesort::power_loss {
namespace {

// The recovery code syncs, which would take most of the time of a check.
class NoSyncFileSystem final : public io::FileSystem {
 public:
  int fsync(int /*descriptor*/, io::SyncSite /*site*/) override { return 0; }

 private:
  const io::ScopedFileSystem scope_{*this};
};

std::string describe_image(const Image& image) {
  std::string text;
  for (const auto& [name, contents] : image) {
    text += contents ? fmt::format("\n  .{} size={}", name, contents->size()) : fmt::format("\n  .{}/", name);
  }
  return text;
}

}  // namespace

std::optional<std::string> HistoryChecker::find_violation(const std::optional<std::string>& ignored_site) {
  const NoSyncFileSystem file_system;
  DurableState state(history_);
  for (const auto& event : history_.events) {
    if (const auto* change = std::get_if<EntryChange>(&event)) {
      state.apply_event(*change);
    } else if (const auto* sync = std::get_if<Sync>(&event)) {
      if (sync->site != ignored_site) state.apply_event(*sync);
    } else {
      const auto& point = std::get<CrashPoint>(event);
      for (const Guarantee& guarantee : point.guarantees) {
        const std::optional<std::string> violation = check_guarantee(guarantee, state);
        if (violation) return fmt::format("power loss {}: {}", point.description, *violation);
      }
    }
  }
  return std::nullopt;
}

std::optional<std::string> HistoryChecker::check_guarantee(const Guarantee& guarantee, const DurableState& state) {
  for (const Image& image : state.list_images(guarantee.path)) {
    std::tuple key(guarantee.description, guarantee.path.native(), image);
    if (passed_checks_.contains(key)) continue;
    const TemporaryDirectory directory;
    write_image(image, directory.get_path() / "image");
    try {
      guarantee.check(directory.get_path() / "image");
    } catch (const std::exception& error) {
      return fmt::format("{}\nviolates {:?} at {}:{}", error.what(), guarantee.description, guarantee.path.string(),
                         describe_image(image));
    }
    passed_checks_.insert(std::move(key));
  }
  return std::nullopt;
}

std::set<std::string> HistoryChecker::list_sync_sites() const {
  std::set<std::string> sites;
  for (const auto& event : history_.events) {
    if (const auto* sync = std::get_if<Sync>(&event)) sites.insert(sync->site);
  }
  return sites;
}

std::size_t HistoryChecker::count_crash_points() const {
  return std::ranges::count_if(history_.events,
                               [](const auto& event) { return std::holds_alternative<CrashPoint>(event); });
}

}  // namespace pipesort::power_loss
