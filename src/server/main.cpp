#include <CLI/CLI.hpp>

#include "server/server_main.h"

int main(int argc, char** argv) {
  CLI::App app("Runs one node of a slotkv cluster in the foreground.", "slotkv-server");
  app.set_version_flag("--version", "slotkv-server " SLOTKV_VERSION);
  slotkv::ServerArguments arguments;
  slotkv::define_server_flags(app, arguments);
  CLI11_PARSE(app, argc, argv);
  slotkv::initialize_server_process();
  slotkv::run_server(arguments);
}
