#pragma once

#include "proto/storage.pb.h"
#include "util/concurrency/work_class.h"

namespace pipesort::storage {

// Returns the class of the current thread, for a request to a peer.
inline pb::WorkClass make_work_class_message() {
  const WorkClass work_class = ScopedWorkClass::get_current();
  pb::WorkClass message;
  message.set_kind(static_cast<pb::WorkClass::Kind>(work_class.kind));
  message.set_job_key(work_class.job_key);
  message.set_priority(work_class.priority);
  return message;
}

inline WorkClass convert_work_class(const pb::WorkClass& message) {
  return {static_cast<WorkClass::Kind>(message.kind()), message.job_key(), message.priority()};
}

}  // namespace pipesort::storage
