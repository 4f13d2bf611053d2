#pragma once

#include <string>
#include <string_view>

#include "util/duration_histogram.h"

namespace slotkv {

// Returns `name="value"`, with `value` escaped.
std::string format_metric_label(std::string_view name, std::string_view value);

// Builds version 0.0.4 of Prometheus's text format. Every name gets the prefix "slotkv_", and
// durations are written in seconds. `labels` is a comma-separated list, possibly empty.
class PrometheusText {
 public:
  // Each starts the family to which the following samples belong.
  void begin_counter(std::string_view name, std::string_view help);
  void begin_gauge(std::string_view name, std::string_view help);
  void begin_histogram(std::string_view name, std::string_view help);

  void add_sample(std::string_view labels, uint64_t value);
  void add_sample(std::string_view labels, Duration value);
  // Writes every `bound_step`-th bound.
  void add_sample(std::string_view labels, const DurationHistogram& histogram,
                  size_t bound_step = 1);

  // Each adds a whole family without labels.
  void add_counter(std::string_view name, std::string_view help, uint64_t value);
  void add_gauge(std::string_view name, std::string_view help, uint64_t value);
  void add_histogram(std::string_view name, std::string_view help, const DurationHistogram& value);

  std::string take_text() { return std::move(text_); }

 private:
  void begin_family(std::string_view name, std::string_view type, std::string_view help);
  void add_line(std::string_view suffix, std::string_view labels, std::string_view value);

  std::string family_name_;
  std::string text_;
};

}  // namespace slotkv
