#include <CLI/CLI.hpp>

#include "proxy_server/proxy_server.h"
#include "server/server_main.h"
#include "util/command_line.h"
#include "util/log.h"

int main(int argc, char** argv) {
  CLI::App app("Presents a slotkv cluster to applications as one server.", "slotkv-proxy");
  app.set_version_flag("--version", "slotkv-proxy " SLOTKV_VERSION);
  slotkv::ProxyOptions options;
  slotkv::define_proxy_flags(app, options);
  if (const auto exit_status = slotkv::parse_main_arguments(app, argc, argv)) {
    return *exit_status;
  }
  slotkv::initialize_server_process();
  slotkv::Status status = slotkv::resolve_proxy_options(options);
  if (status) {
    status = slotkv::run_proxy_server(options);
  }
  if (!status) {
    slotkv::log_error("{}", status.get_error().message);
  }
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}
