#include "coordinator/server/access_policy.h"

#include <gmock/gmock.h>

#include "proto/access.pb.h"

#include "coordinator/core/literals.h"

namespace pipesort::coordinator {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;

// Returns the fields of type bytes in `message`, at any depth.
std::vector<std::string> list_bytes_fields(const Descriptor& message) {
  std::vector<std::string> names;
  for (int index = 0; index < message.field_count(); ++index) {
    const FieldDescriptor& field = *message.field(index);
    if (field.type() == FieldDescriptor::TYPE_BYTES) names.push_back(field.full_name());
    if (field.message_type() == nullptr) continue;
    std::ranges::copy(list_bytes_fields(*field.message_type()), std::back_inserter(names));
  }
  return names;
}

TEST(AccessPolicyTest, RouteWithoutAPolicyIsForAdministratorsAndIsAudited) {
  const RoutePolicy policy = get_route_policy({.method = "GET", .path = "/v1/unlisted"});
  EXPECT_EQ(policy.role, net::ClientRole::kAdministrator);
  EXPECT_TRUE(policy.is_audited);
}

// Keys are the only values that the API gives as bytes.
TEST(AccessPolicyTest, DocumentsOfAMonitorHaveNoFieldForAKey) {
  EXPECT_THAT(list_bytes_fields(*pb::Manifest::descriptor()), testing::Contains("pipesort.pb.Partition.first_key"));
  for (const Descriptor* document : {pb::NodeList::descriptor(), pb::DatasetList::descriptor(),
                                     pb::Prediction::descriptor(), pb::CoordinatorList::descriptor()}) {
    EXPECT_THAT(list_bytes_fields(*document), testing::IsEmpty());
  }
  // A job's status repeats its request, which is a sort or a join. The coordinator passes each through hide_literals().
  EXPECT_THAT(list_bytes_fields(*pb::JobList::descriptor()),
              testing::ElementsAre("pipesort.pb.RecordFilter.omitted_keys", "pipesort.pb.RecordFilter.omitted_keys"));
  pb::JobStatus status;
  status.mutable_request()->mutable_sort()->mutable_filter()->set_omitted_keys("4111111111111111");
  EXPECT_THAT(hide_literals(status).request().sort().filter().omitted_keys(), testing::IsEmpty());
  status.mutable_request()->mutable_join()->mutable_filter()->set_omitted_keys("4111111111111111");
  EXPECT_THAT(hide_literals(status).request().join().filter().omitted_keys(), testing::IsEmpty());
}

}  // namespace
}  // namespace pipesort::coordinator
