#include "metrics/prometheus_text.h"

#include "util/text.h"

namespace slotkv {
namespace {

std::string format_seconds(Duration duration) {
  return format_text("{}", std::chrono::duration<double>(duration).count());
}

}  // namespace

std::string format_metric_label(std::string_view name, std::string_view value) {
  std::string label = format_text("{}=\"", name);
  for (const char byte : value) {
    if (byte == '\\' || byte == '"') {
      label += '\\';
    }
    label += byte >= ' ' && byte <= '~' ? byte : '?';  // Invalid UTF-8 would fail the whole scrape.
  }
  return label + '"';
}

void PrometheusText::begin_counter(std::string_view name, std::string_view help) {
  begin_family(name, "counter", help);
}

void PrometheusText::begin_gauge(std::string_view name, std::string_view help) {
  begin_family(name, "gauge", help);
}

void PrometheusText::begin_histogram(std::string_view name, std::string_view help) {
  begin_family(name, "histogram", help);
}

void PrometheusText::add_sample(std::string_view labels, uint64_t value) {
  add_line("", labels, std::to_string(value));
}

void PrometheusText::add_sample(std::string_view labels, Duration value) {
  add_line("", labels, format_seconds(value));
}

void PrometheusText::add_sample(std::string_view labels, const DurationHistogram& histogram,
                                size_t bound_step) {
  const auto add_bucket = [&](std::string_view bound, uint64_t count) {
    add_line("_bucket", format_text("{}{}le=\"{}\"", labels, labels.empty() ? "" : ",", bound),
             std::to_string(count));
  };
  for (size_t index = 0; index < DurationHistogram::kBoundCount; index += bound_step) {
    add_bucket(format_seconds(DurationHistogram::get_bound(index)),
               histogram.count_through_bound(index));
  }
  add_bucket("+Inf", histogram.count_events());
  add_line("_sum", labels, format_seconds(histogram.get_sum()));
  add_line("_count", labels, std::to_string(histogram.count_events()));
}

void PrometheusText::add_counter(std::string_view name, std::string_view help, uint64_t value) {
  begin_counter(name, help);
  add_sample("", value);
}

void PrometheusText::add_gauge(std::string_view name, std::string_view help, uint64_t value) {
  begin_gauge(name, help);
  add_sample("", value);
}

void PrometheusText::add_histogram(std::string_view name, std::string_view help,
                                   const DurationHistogram& value) {
  begin_histogram(name, help);
  add_sample("", value);
}

void PrometheusText::begin_family(std::string_view name, std::string_view type,
                                  std::string_view help) {
  family_name_ = format_text("slotkv_{}", name);
  text_ += format_text("# HELP {0} {1}\n# TYPE {0} {2}\n", family_name_, help, type);
}

void PrometheusText::add_line(std::string_view suffix, std::string_view labels,
                              std::string_view value) {
  text_.append(family_name_).append(suffix);
  if (!labels.empty()) {
    text_.append("{").append(labels).append("}");
  }
  text_.append(" ").append(value).append("\n");
}

}  // namespace slotkv
