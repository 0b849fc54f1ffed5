#include "coordinator/store/stored_sort_progress.h"

#include <gtest/gtest.h>

namespace pipesort::coordinator {
namespace {

class StoredSortProgressTest : public testing::Test, public catalog::CatalogStore {
 protected:
  catalog::CatalogEntries load() override { return entries_; }
  void commit(const catalog::CatalogEntries& puts, const std::vector<std::string>& deletes) override {
    for (const std::string& key : deletes) entries_.erase(key);
    for (const auto& [key, value] : puts) entries_[key] = value;
    put_count_ = puts.size();
  }

  void commit_and_compare(const pb::SortProgress& progress) {
    stored_.stage_put(writer_, "job", progress);
    writer_.commit();
    EXPECT_EQ(StoredSortProgress::parse(entries_, "job").value().SerializeAsString(), progress.SerializeAsString());
  }

  catalog::CatalogEntries entries_;
  std::size_t put_count_ = 0;
  CatalogWriter writer_{*this};
  StoredSortProgress stored_;
};

TEST_F(StoredSortProgressTest, OutputIsWrittenOnlyWhenItChanges) {
  pb::SortProgress progress;
  progress.add_finished_ranges()->set_worker("first");
  progress.add_parity_groups()->add_files()->set_id(7);
  commit_and_compare(progress);
  progress.set_round_count(2);
  commit_and_compare(progress);
  EXPECT_EQ(put_count_, 1);
  progress.clear_finished_ranges();
  commit_and_compare(progress);

  stored_.stage_erase(writer_, "job");
  writer_.commit();
  EXPECT_TRUE(entries_.empty());
  commit_and_compare(progress);
}

TEST_F(StoredSortProgressTest, EntryOfAnEarlierReleaseHasTheOutputInIt) {
  pb::SortProgress progress;
  progress.add_finished_ranges()->set_worker("first");
  entries_["sort/job"] = progress.SerializeAsString();
  EXPECT_EQ(StoredSortProgress::parse(entries_, "job").value().finished_ranges_size(), 1);
  commit_and_compare(progress);
}

}  // namespace
}  // namespace pipesort::coordinator
