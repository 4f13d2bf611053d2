#include <CLI/CLI.hpp>

#include "launch/own_command.h"
#include "server/server_main.h"

int main(int argc, char** argv) {
  CLI::App app("Runs one node of a slotkv cluster in the foreground.", "slotkv-server");
  app.set_version_flag("--version", "slotkv-server " SLOTKV_VERSION);
  slotkv::ServerArguments arguments;
  bool is_check = false;
  app.add_flag(std::string(slotkv::kCheckConfigFlag), is_check,
               "Validate the settings, secrets and certificates, and exit");
  slotkv::define_server_flags(app, arguments);
  CLI11_PARSE(app, argc, argv);
  slotkv::initialize_server_process();
  if (is_check) {
    slotkv::check_server_settings(arguments);
  }
  slotkv::run_server(arguments);
}
