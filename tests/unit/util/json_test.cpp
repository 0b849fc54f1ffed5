#include "util/json.h"

#include <gmock/gmock.h>
#include <google/protobuf/util/message_differencer.h>

#include <random>

#include "proto/api.pb.h"
#include "util/error.h"

namespace pipesort {
namespace {

using google::protobuf::util::MessageDifferencer;
using testing::HasSubstr;
using testing::ThrowsMessage;

pb::ReadLease make_lease() {
  pb::ReadLease lease;
  lease.set_lease_id(0xff00000000000001);
  lease.set_ttl_seconds(1.5);
  (*lease.mutable_worker_addresses())["a \"b\"\n"] = "é";
  pb::Partition& partition = *lease.mutable_manifest()->add_partitions();
  partition.set_first_key(std::string("\x00\xff", 2));
  partition.set_stripe_record_count(UINT64_MAX);
  partition.add_stripe_file_indexes(3);
  partition.add_files()->add_replicas()->mutable_imported()->set_mtime_ns(-5);
  return lease;
}

TEST(JsonTest, WritesIdsAsHexAndCountsAsNumbers) {
  const Json json = convert_to_json(make_lease());
  EXPECT_EQ(json["lease_id"], "ff00000000000001");
  const Json& partition = json["manifest"]["partitions"][0];
  EXPECT_EQ(partition["first_key"], "00ff");
  EXPECT_EQ(partition["stripe_record_count"].get<std::uint64_t>(), UINT64_MAX);
  EXPECT_FALSE(partition.contains("tally"));
}

TEST(JsonTest, WritesDefaultValuesAndEnumNames) {
  const Json json = convert_to_json(pb::JobStatus());
  EXPECT_EQ(json["state"], "queued");
  EXPECT_EQ(json["record_count"], 0);
  EXPECT_EQ(json["nodes"], Json::array());
  EXPECT_EQ(json["phases"], Json::object());
}

TEST(JsonTest, RoundTripPreservesMessage) {
  EXPECT_TRUE(MessageDifferencer::Equals(parse_json<pb::ReadLease>(format_json(make_lease())), make_lease()));
}

TEST(JsonTest, UnknownFieldsAreIgnoredOnRequest) {
  const auto request =
      parse_json<pb::JobRequest>(R"({"new":[{"priority":1},[2]],"priority":7})", UnknownFields::kIgnore);
  EXPECT_EQ(request.priority(), 7);
}

TEST(JsonTest, InvalidRequestsAreRefusedByFieldName) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"sort":{"inptu":"a"}})", "unknown field inptu"},
      {R"({"sort":{},"put":{}})", "mutually exclusive"},
      {R"({"sort":{"replica_count":-1}})", "SortRequest.replica_count"},
      {R"({"sort":{"replica_count":4294967296}})", "SortRequest.replica_count"},
      {R"({"priority":1.5})", "JobRequest.priority"},
      {R"({"sort":{"key":{"offset":1}}})", "SortRequest.key"},
      {R"({"sort":{"key":[[]]}})", "SortRequest.key"},
      {R"({"sort":3})", "JobRequest.sort"},
      {R"({"import":{"mode":"remote"}})", "ImportRequest.mode"},
      {"[]", "expected a JSON object"},
      {"{} {}", "invalid JSON"},
      {"", "invalid JSON"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_json<pb::JobRequest>(test_case.first); },
                ThrowsMessage<InvalidInputError>(HasSubstr(test_case.second)));
  }
}

TEST(JsonTest, DeepNestingIsRefused) {
  EXPECT_THAT([] { parse_json<pb::JobRequest>(R"({"new":)" + std::string(100000, '['), UnknownFields::kIgnore); },
              ThrowsMessage<InvalidInputError>(HasSubstr("max_depth")));
}

TEST(JsonTest, MutatedDocumentsAreRefusedOrSurviveRoundTrip) {
  const std::string original = format_json(make_lease());
  std::mt19937 random(1);
  int accepted_count = 0;
  for (int iteration = 0; iteration < 20000; ++iteration) {
    std::string text = original;
    text.replace(random() % text.size(), random() % 20, original, random() % original.size(), random() % 20);
    pb::ReadLease lease;
    try {
      merge_json(text, lease, iteration % 2 == 0 ? UnknownFields::kIgnore : UnknownFields::kRefuse);
    } catch (const InvalidInputError&) {
      continue;
    }
    ++accepted_count;
    ASSERT_EQ(format_json(parse_json<pb::ReadLease>(format_json(lease))), format_json(lease)) << text;
  }
  EXPECT_GT(accepted_count, 100);
}

TEST(JsonTest, RefusedRequestAllocatesNoElementOfItsMessage) {
  pb::PutCommitRequest commit;
  EXPECT_THROW(merge_json(R"({"files":[{"replicas":[{},{}]},{"id":7}]})", commit, UnknownFields::kRefuse),
               InvalidInputError);
  EXPECT_EQ(commit.files_size(), 0);
}

TEST(JsonTest, RequestsHaveLimitsThatResponsesLack) {
  std::string counts = R"({"record_counts":[1)";
  for (std::size_t count = 1; count < kMaxJsonElementCount; ++count) counts += ",1";
  EXPECT_EQ(parse_json<pb::PutAllocationRequest>(counts + "]}").record_counts_size(), kMaxJsonElementCount);
  EXPECT_THAT([&] { parse_json<pb::PutAllocationRequest>(counts + ",1]}"); },
              ThrowsMessage<InvalidInputError>(HasSubstr("record_counts: the lists of the request exceed")));
  EXPECT_NO_THROW(parse_json<pb::PutAllocationRequest>(counts + ",1]}", UnknownFields::kIgnore));

  const std::string long_string = R"({"job_id":")" + std::string(kMaxJsonTokenSize, 'a') + R"("})";
  for (const std::string& text : {long_string, std::string(kMaxJsonTokenSize, '\n') + "{}"}) {
    EXPECT_THAT([&] { parse_json<pb::JobRequest>(text); }, ThrowsMessage<InvalidInputError>(HasSubstr("max_size")));
    EXPECT_NO_THROW(parse_json<pb::JobRequest>(text, UnknownFields::kIgnore));
  }
}

}  // namespace
}  // namespace pipesort
