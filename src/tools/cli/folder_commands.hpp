#pragma once
#include <optional>
#include <string>

#include "runtime/serve.hpp"

// The commands that work on a database's folder.
namespace strake::cli {

void init(const std::string& folder);
void serve(const server::ServeOptions& options);
void adopt(const std::string& folder, bool new_history);
void rekey(const std::string& folder);

// Without an address, a URL has that of the folder's running server, or else the default.
void url(const std::string& folder, const std::string& account,
         const std::optional<std::string>& address);
void add_user(const std::string& folder, const std::string& account, const std::string& role,
              const std::optional<std::string>& address);
void list_users(const std::string& folder);
void revoke_user(const std::string& folder, const std::string& account);

}  // namespace strake::cli
