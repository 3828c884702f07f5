#pragma once
#include <string>

// `strake archive`. Each takes the folder of a database or a member, running or not.
namespace strake::cli {

void set_archive(const std::string& folder, const std::string& archive);
void stop_archive(const std::string& folder);
void go_on_without_archive(const std::string& folder);

}  // namespace strake::cli
