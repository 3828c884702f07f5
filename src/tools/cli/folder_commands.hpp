#pragma once
#include <optional>
#include <string>

#include "model/lineage.hpp"
#include "runtime/serve.hpp"

// The commands that work on a database's folder.
namespace strake::cli {

void init(const std::string& folder);
void serve(const server::ServeOptions& options);
// Each is a generation in hexadecimal, or a URL that names one. Throws Misuse.
[[nodiscard]] std::vector<Lineage> parse_replaced(const std::vector<std::string>& given);
void adopt(const std::string& folder, bool new_history, const std::vector<Lineage>& replaced);
void rekey(const std::string& folder);

// Without an address, a URL has that of the folder's running server, or else the default.
void url(const std::string& folder, const std::string& account,
         const std::optional<std::string>& address);
void add_user(const std::string& folder, const std::string& account, const std::string& role,
              const std::optional<std::string>& address);
void list_users(const std::string& folder);
void revoke_user(const std::string& folder, const std::string& account);

}  // namespace strake::cli
