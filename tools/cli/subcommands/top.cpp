#include <unistd.h>

#include <thread>

#include "cli/console.h"
#include "cli/subcommands/subcommands.h"
#include "cli/top/activity_view.h"
#include "cli/top/terminal_screen.h"
#include "client/stop_signal.h"

namespace slotkv::cli {
namespace {

// Replaces `sample` with a new one, and returns what has happened between the two.
ClusterActivity measure_activity(ClusterClient& cluster, ClusterSample& sample) {
  const ClusterSample previous = std::exchange(sample, fetch_cluster_sample(cluster));
  return compute_activity(previous, sample);
}

void print_reports(ClusterClient& cluster, const TopOptions& options) {
  ClusterSample sample = fetch_cluster_sample(cluster);
  for (size_t index = 0; index < options.report_count.value_or(1); ++index) {
    std::this_thread::sleep_for(options.get_interval());
    const ClusterActivity activity = measure_activity(cluster, sample);
    if (options.is_json) {
      print_line("{}", format_activity_json(activity));
      continue;
    }
    if (index > 0) {
      print_line("");
    }
    const ViewOptions view{.shows_nodes = options.shows_nodes};
    for (const StyledLine& line : lay_out_activity(activity, view)) {
      print_line("{}", render_line(line, view.width, /*uses_styles=*/false));
    }
  }
}

void draw_view(const ClusterActivity& activity, ViewOptions view, TerminalScreen& screen) {
  const ScreenSize size = screen.get_size();
  view.width = size.width;
  view.height = size.height - 1;
  std::vector<StyledLine> lines = lay_out_activity(activity, view);
  lines.resize(view.height);
  lines.push_back({{"q", TextStyle::kBold},
                   {" quit   "},
                   {"n", TextStyle::kBold},
                   {view.shows_nodes ? " hide nodes   " : " show nodes   "},
                   {"s", TextStyle::kBold},
                   {format_text(" sort: {}", get_sort_name(view))}});
  screen.draw_lines(lines, size);
}

void show_live_view(ClusterClient& cluster, const TopOptions& options) {
  constexpr Duration kFirstInterval = 300ms;
  constexpr Milliseconds kResizeCheckInterval = 100ms;
  ClusterSample sample = fetch_cluster_sample(cluster);
  ClusterActivity activity = compute_activity(sample, sample);
  MonotonicTime refresh_time = read_monotonic_clock() + kFirstInterval;
  ViewOptions view{.shows_nodes = options.shows_nodes};

  client::install_stop_signal_handler();
  TerminalScreen screen;
  while (!client::has_received_stop_signal()) {
    draw_view(activity, view, screen);
    const std::optional<char> key = screen.read_key(kResizeCheckInterval);
    if (key == 'q' || key == TerminalScreen::kInterruptKey) {
      return;
    }
    if (key == 's') {
      ++view.sort_index;
    } else if (key == 'n') {
      view.shows_nodes = !view.shows_nodes;
    } else if (read_monotonic_clock() >= refresh_time) {
      activity = measure_activity(cluster, sample);
      refresh_time = read_monotonic_clock() + options.get_interval();
    }
  }
}

}  // namespace

Status run_top(ClusterClient& cluster, const TopOptions& options) {
  const bool has_terminal = ::isatty(STDIN_FILENO) != 0 && ::isatty(STDOUT_FILENO) != 0;
  if (has_terminal && !options.report_count && !options.is_json) {
    show_live_view(cluster, options);
  } else {
    print_reports(cluster, options);
  }
  return {};
}

}  // namespace slotkv::cli
