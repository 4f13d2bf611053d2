#pragma once

#include <cstdint>
#include <initializer_list>
#include <string_view>

#include "bench/config.h"
#include "bench/driver/routing_table.h"
#include "bench/key_name.h"
#include "bench/operation.h"
#include "bench/report/statistics.h"
#include "bench/value_codec.h"
#include "bench/workload/traffic.h"
#include "client/request.h"
#include "util/random.h"

namespace slotkv::bench {

// What the models of one worker thread share.
struct WorkloadContext {
  WorkloadContext(const WorkloadConfig& workload_config, uint32_t thread_index,
                  const RoutingTable& routing_table, Statistics& worker_statistics);

  LogicalTime advance_logical_time() { return ++logical_time; }
  SectionIndex draw_section() { return sections.draw_section(random); }

  // Records that `response` is not an allowed answer for `key`. `detail` gives the model's state.
  void report_violation(Violation violation, const Operation& operation, std::string_view key,
                        const Response& response, std::string_view detail = {});

  const WorkloadConfig& config;
  const RoutingTable& routing;
  Statistics& statistics;
  KeyScope scope;
  Random random;
  SectionSampler sections;
  ValueCodec values;
  MonotonicTime start_time;  // The same instant in all workers and processes.
  LogicalTime logical_time = 0;
};

// Encodes an attempt that consists of `command` alone. Returns the number of commands.
inline size_t encode_command(ByteBuffer& output, std::initializer_list<std::string_view> command) {
  client::append_command(output, command);
  return 1;
}

}  // namespace slotkv::bench
