#include "cli/import/aof_manifest.h"

#include <algorithm>
#include <map>
#include <sstream>

#include "protocol/request_parser.h"
#include "util/text_file.h"

namespace slotkv::cli {
namespace {

using Path = std::filesystem::path;

// Omits a server's temporary files. An unreadable directory has no entries.
std::vector<Path> list_directory(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory.empty() ? "." : directory, error), end;
       !error && entry != end; entry.increment(error)) {
    if (!entry->path().filename().native().starts_with("temp-")) {
      paths.push_back(entry->path());
    }
  }
  return paths;
}

std::vector<Path> list_manifests(const Path& directory) {
  std::vector<Path> paths = list_directory(directory);
  std::erase_if(paths, [](const Path& path) { return !is_aof_manifest(path); });
  return paths;
}

// A line has pairs of a name and a value, with the quoting of an inline request.
std::map<std::string, std::string> parse_manifest_line(const std::string& line) {
  const std::string request = line + '\n';
  RequestParser parser;
  std::vector<std::string_view> words;
  parser.parse_request(request, {}, words);
  std::map<std::string, std::string> fields;
  for (size_t index = 0; index + 1 < words.size(); index += 2) {
    fields[to_lower_case(words[index])] = words[index + 1];
  }
  return fields;
}

}  // namespace

Result<std::vector<Path>> read_aof_manifest(const Path& path) {
  SLOTKV_ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  std::map<int64_t, Path> paths_by_sequence;  // The base has zero.
  std::istringstream lines(text);
  for (std::string line; std::getline(lines >> std::ws, line);) {
    auto fields = parse_manifest_line(line);
    if (line.starts_with('#') || fields["type"] == "h") {  // A rewrite has replaced a history file.
      continue;
    }
    const Path name = fields["file"];
    const int64_t sequence = parse_int64(fields["seq"]).value_or(0);
    const bool is_base = fields["type"] == "b";
    if (name.empty() || name.has_parent_path() || sequence <= 0 ||
        (!is_base && fields["type"] != "i") ||
        !paths_by_sequence.emplace(is_base ? 0 : sequence, path.parent_path() / name).second) {
      return make_error("{}: invalid or repeated manifest line '{}'", path.string(),
                        sanitize_text(line));
    }
  }
  std::vector<Path> paths;
  paths.reserve(paths_by_sequence.size());
  for (const auto& [sequence, part_path] : paths_by_sequence) {
    paths.push_back(part_path);
  }
  if (paths.empty()) {
    return make_error("{}: the manifest lists no file", path.string());
  }
  return paths;
}

std::optional<Path> find_manifest_of_part(const Path& path) {
  for (const Path& manifest_path : list_manifests(path.parent_path())) {
    const Result<std::vector<Path>> part_paths = read_aof_manifest(manifest_path);
    if (part_paths && std::ranges::count(*part_paths, path.filename(), &Path::filename) > 0) {
      return manifest_path;
    }
  }
  return std::nullopt;
}

Result<std::optional<Path>> find_append_only_file(const Path& directory) {
  std::vector<Path> paths = list_manifests(directory);
  const std::vector<Path> entries = list_directory(directory);
  if (paths.empty()) {
    for (const Path& entry : entries) {
      std::ranges::copy(list_manifests(entry), std::back_inserter(paths));
    }
  }
  if (paths.empty()) {
    std::ranges::copy_if(entries, std::back_inserter(paths),
                         [](const Path& path) { return path.extension() == ".aof"; });
  }
  if (paths.size() > 1) {
    return make_error("{} has both {} and {}. Give --from one manifest or whole append-only file",
                      directory.string(), paths[0].string(), paths[1].string());
  }
  return paths.empty() ? std::nullopt : std::optional(paths.front());
}

}  // namespace slotkv::cli
