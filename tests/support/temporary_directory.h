#pragma once

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

#include "util/check.h"

namespace slotkv {

// A new directory that is deleted, with its contents, on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { SLOTKV_CHECK(::mkdtemp(path_.data()) != nullptr); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& get_path() const { return path_; }

  // Returns the path of the file.
  std::string write_file(const std::string& name, std::string_view contents) const {
    std::string path = path_ + "/" + name;
    std::ofstream(path) << contents;
    return path;
  }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "slotkv-test-XXXXXX";
};

}  // namespace slotkv
