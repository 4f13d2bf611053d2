#include <CLI/CLI.hpp>

#include "launch/own_command.h"
#include "server/server_main.h"
#include "util/log.h"

int main(int argc, char** argv) {
  CLI::App app("Runs one node of a slotkv cluster in the foreground.", "slotkv-server");
  app.set_version_flag("--version", "slotkv-server " SLOTKV_VERSION);
  slotkv::ServerArguments arguments;
  bool is_check = false;
  app.add_flag(std::string(slotkv::kCheckConfigFlag), is_check,
               "Validate the settings, secrets and certificates, and exit");
  slotkv::define_server_flags(app, arguments);
  std::string nodes_directory;
  std::string server_directory;
  // Hidden, because only an agent passes them.
  CLI::Option* nodes_option =
      app.add_option(std::string(slotkv::kNodesDirectoryFlag), nodes_directory)->group("");
  app.add_option(std::string(slotkv::kServerDirectoryFlag), server_directory)
      ->group("")
      ->needs(nodes_option);
  CLI11_PARSE(app, argc, argv);
  slotkv::initialize_server_process();
  const auto run_server = [&]() -> slotkv::Status {
    if (nodes_directory.empty()) {
      return slotkv::run_dedicated_server(arguments, is_check);
    }
    SLOTKV_ASSIGN_OR_RETURN(const slotkv::LocalServer files,
                            slotkv::parse_server_directory(nodes_directory, server_directory));
    return slotkv::run_shared_server(files, is_check);
  };
  if (const slotkv::Status status = run_server(); !status) {
    slotkv::log_error("{}", status.get_error().message);
    return EXIT_FAILURE;
  }
}
