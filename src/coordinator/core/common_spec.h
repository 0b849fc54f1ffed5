#pragma once

#include <memory>
#include <utility>

#include "proto/control.pb.h"

namespace pipesort::coordinator {

// The fields that the dataset tasks of many workers have in common. They are stored once, because a ParityPlan grows
// with the number of workers, so that a copy for each task would take quadratic memory.
class CommonSpec {
 public:
  explicit CommonSpec(pb::DatasetTaskSpec fields) : fields_(std::move(fields)) {}

  // Returns `spec` merged with the common fields. The result is valid until the next call.
  pb::TaskSpec& build_spec(const pb::TaskSpec& spec) {
    built_spec_ = spec;
    built_spec_.mutable_dataset()->MergeFrom(fields_);
    return built_spec_;
  }

 private:
  const pb::DatasetTaskSpec fields_;
  pb::TaskSpec built_spec_;
};

using CommonSpecPointer = std::shared_ptr<CommonSpec>;

}  // namespace pipesort::coordinator
