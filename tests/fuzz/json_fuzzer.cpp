// Documents of the HTTP API. What is accepted must survive formatting and parsing unchanged.
#include <google/protobuf/util/message_differencer.h>

#include "fuzz_target.h"
#include "proto/api.pb.h"
#include "proto/api_server.pb.h"
#include "util/json.h"

namespace pipesort::fuzz {
namespace {

template <typename Message>
void test_message(std::string_view input, UnknownFields unknown_fields) {
  std::optional<Message> message;
  allow_refusal<InvalidInputError>([&] { message = parse_json<Message>(input, unknown_fields); });
  if (!message) return;
  Message stored;
  check_property(stored.ParseFromString(message->SerializeAsString()), "the catalog can store the message");
  check_property(google::protobuf::util::MessageDifferencer::Equals(stored, parse_json<Message>(format_json(stored))),
                 "the message survives formatting");
}

}  // namespace

void test_input(std::string_view input) {
  test_message<pb::JobRequest>(input, UnknownFields::kRefuse);
  test_message<pb::PutAllocationRequest>(input, UnknownFields::kRefuse);
  test_message<pb::PutCommitRequest>(input, UnknownFields::kRefuse);
  test_message<pb::ExpireRequest>(input, UnknownFields::kRefuse);
  test_message<pb::ReadLease>(input, UnknownFields::kIgnore);
}

}  // namespace pipesort::fuzz
