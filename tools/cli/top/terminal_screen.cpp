#include "cli/top/terminal_screen.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "util/text.h"

namespace slotkv::cli {
namespace {

// Each switches the screen and the visibility of the cursor.
constexpr std::string_view kEnterSequence = "\x1b[?1049h\x1b[?25l";
constexpr std::string_view kLeaveSequence = "\x1b[?25h\x1b[?1049l";

void write_output(std::string_view bytes) {
  std::fwrite(bytes.data(), 1, bytes.size(), stdout);
  std::fflush(stdout);
}

}  // namespace

TerminalScreen::TerminalScreen() {
  ::tcgetattr(STDIN_FILENO, &original_mode_);
  termios mode = original_mode_;
  ::cfmakeraw(&mode);
  ::tcsetattr(STDIN_FILENO, TCSANOW, &mode);
  write_output(kEnterSequence);
}

TerminalScreen::~TerminalScreen() {
  write_output(kLeaveSequence);
  ::tcsetattr(STDIN_FILENO, TCSAFLUSH, &original_mode_);
}

ScreenSize TerminalScreen::get_size() const {
  winsize size{};
  if (::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_col == 0 || size.ws_row == 0) {
    return {};
  }
  return {size.ws_col, size.ws_row};
}

void TerminalScreen::draw_lines(const std::vector<StyledLine>& lines, ScreenSize size) {
  const bool uses_styles = std::getenv("NO_COLOR") == nullptr;
  std::string frame;
  for (size_t index = 0; index < size.height; ++index) {
    frame += format_text("\x1b[{};1H\x1b[K", index + 1);  // Moves to the line and erases it.
    frame += index < lines.size() ? render_line(lines[index], size.width, uses_styles) : "";
  }
  if (frame != last_frame_) {
    write_output(frame);
    last_frame_ = std::move(frame);
  }
}

std::optional<char> TerminalScreen::read_key(Milliseconds timeout) {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  if (::poll(&input, 1, static_cast<int>(timeout.count())) <= 0) {
    return std::nullopt;
  }
  char key = 0;
  return ::read(STDIN_FILENO, &key, 1) == 1 ? key : kInterruptKey;
}

}  // namespace slotkv::cli
