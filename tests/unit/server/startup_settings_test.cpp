#include "server/startup_settings.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace slotkv {
namespace {

using testing::EndsWith;

class StartupSettingsTest : public testing::Test {
 protected:
  Result<NodeSettings> load_config(std::string_view text) {
    return load_settings({directory.write_file("slotkv.conf", text), flags});
  }
  std::string get_error(std::string_view text) { return load_config(text).get_error().message; }

  TemporaryDirectory directory;
  std::map<std::string, std::string> flags = {{"data-dir", "data"}};
};

TEST_F(StartupSettingsTest, FlagsOverrideFileAndAddressIsDerived) {
  flags["port"] = "7001";
  EXPECT_EQ(load_config("port = 7000")->address, (NodeAddress{"127.0.0.1", 7001, 17001}));
}

TEST_F(StartupSettingsTest, ReadsFileAsEditorsSaveIt) {
  for (const char* text : {"port = 7000\npid-file = A b#c\n",
                           "\xef\xbb\xbfPORT=7000\r\n\r\n  # port = 1\r\n\tPid-File\t=\tA b#c \r\n",
                           "port = 1\rport = 7000 # comment\rpid-file = \"A b#c\" # comment"}) {
    const Result<NodeSettings> settings = load_config(text);
    ASSERT_TRUE(settings) << settings.get_error().message;
    EXPECT_EQ(settings->address.client_port, 7000);
    EXPECT_EQ(settings->pid_file, "A b#c");
  }
}

TEST_F(StartupSettingsTest, ErrorsNameLineAndCause) {
  EXPECT_THAT(get_error("\r\nprot = 1"),
              EndsWith("slotkv.conf:2: unknown setting 'prot'; see --help"));
  EXPECT_THAT(get_error("port 7000"), EndsWith(":1: expected 'name = value'"));
  EXPECT_THAT(get_error("port = x"), EndsWith(":1: port: 'x' is not an integer from 1 to 65535"));
  EXPECT_THAT(get_error("port = \"1"), EndsWith(":1: the value must end with its closing quote"));
  EXPECT_THAT(get_error({"p\0o\0", 4}), EndsWith("contains zero bytes: save it as UTF-8 text"));
  EXPECT_THAT(
      get_error("data-dir =\u00a0/data"),
      EndsWith(":1: the value has a no-break space (U+00A0): replace it or quote the value"));
  EXPECT_EQ(get_error(""), "--port is required; see --help");
  EXPECT_EQ(get_error("port = 60000"),
            "port=60000 requires peer-port, since port + 10000 exceeds 65535");
}

TEST_F(StartupSettingsTest, BindingBeyondLoopbackRequiresBothSecrets) {
  const std::string config = "port = 7000\nbind = 0.0.0.0\nannounce-host = localhost";
  const std::string secret_file = directory.write_file("secret", "s3cr3t\r\n");
  for (const char* name : {"password-file", "cluster-secret-file"}) {
    flags[name] = secret_file;
    EXPECT_THAT(get_error(config), EndsWith("requires --password-file and --cluster-secret-file"));
    flags.erase(name);
  }
  flags["password-file"] = flags["cluster-secret-file"] = secret_file;
  EXPECT_EQ(load_config(config)->credentials.at(0).password, "s3cr3t");
  directory.write_file("secret", "\n");
  EXPECT_THAT(get_error(config), EndsWith("is empty, but must contain a password or secret"));
}

}  // namespace
}  // namespace slotkv
