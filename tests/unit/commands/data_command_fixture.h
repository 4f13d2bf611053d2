#pragma once

#include <gtest/gtest.h>

#include <string>

#include "commands/command_context.h"

namespace slotkv {

// Runs data command handlers directly against a keyspace that owns every slot.
class DataCommandTest : public testing::Test {
 protected:
  DataCommandTest();
  // Checks the storage invariants, and that the effects reproduce the keyspace on a replica.
  void TearDown() override;

  // Returns the reply as text: OK, ERR ..., 1, 'bulk', nil, [array], {map or set}.
  std::string run_arguments(Arguments arguments);
  // `line` has the syntax of an inline request.
  std::string run_command(std::string_view line);

  Keyspace keyspace{/*hash_seed=*/1};
  UnixTime now = make_unix_time(1'000'000);
  RespVersion version = RespVersion::kResp2;
  StagingId staging_id;
  FormatVersion format_version = kLatestFormatVersion;
  Random random{1};
};

}  // namespace slotkv
