#pragma once

#include <memory>
#include <span>

#include "health/saturation_detector.h"

namespace slotkv {

class HostedNode;

// Ends the periods of the LoadProfiles of an event loop's nodes, with the load of the whole loop.
class LoopLoadMeter {
 public:
  // `cpu_time` is that of the loop's thread.
  void record_sample(MonotonicTime now, Duration cpu_time,
                     std::span<const std::unique_ptr<HostedNode>> nodes);

 private:
  SaturationDetector detector_;
  MonotonicTime next_sample_time_ = MonotonicTime::min();
  size_t node_count_ = 0;
};

}  // namespace slotkv
