#pragma once

#include <termios.h>

#include <optional>

#include "cli/top/text_table.h"
#include "util/clock.h"

namespace slotkv::cli {

struct ScreenSize {
  size_t width = 80;
  size_t height = 24;
};

// While it exists, the terminal of standard input and output shows its alternate screen and passes
// on each key at once.
class TerminalScreen {
 public:
  // Ctrl-C is a key rather than a signal, so that repeating it cannot skip the destructor.
  static constexpr char kInterruptKey = '\x03';

  TerminalScreen();
  TerminalScreen(const TerminalScreen&) = delete;
  TerminalScreen& operator=(const TerminalScreen&) = delete;
  ~TerminalScreen();

  ScreenSize get_size() const;
  // Writes nothing if the screen would not change.
  void draw_lines(const std::vector<StyledLine>& lines, ScreenSize size);
  // Returns kInterruptKey if the terminal has been closed.
  std::optional<char> read_key(Milliseconds timeout);

 private:
  termios original_mode_{};
  std::string last_frame_;
};

}  // namespace slotkv::cli
