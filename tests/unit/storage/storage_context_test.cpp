#include "storage/files/storage_context.h"

#include <gmock/gmock.h>

#include "io/io_error.h"
#include "util/concurrency/thread_limit.h"

namespace pipesort::storage {
namespace {

template <typename ErrorType>
void rethrow_read_error() {
  try {
    throw ErrorType("the read has failed");
  } catch (const Error&) {
    rethrow_as_replica_error({}, {});
  }
}

TEST(ReplicaErrorTest, ThreadLimitDoesNotBlameTheReplica) {
  EXPECT_THAT(rethrow_read_error<io::ThreadLimitError>,
              testing::Throws<std::system_error>(testing::Truly(is_thread_limit_error)));
  EXPECT_THROW(rethrow_read_error<io::DiskFailedError>(), BadReplicaError);
}

}  // namespace
}  // namespace pipesort::storage
