#pragma once
#include "cli/stopped_database.hpp"

namespace strake::cli {

// Changes a database's accounts through its server or, if it has none, in this process. If the
// server goes away meanwhile it carries on with whoever has the folder next. A change is durable
// once its call returns. For a server that does not answer, calls throw Unavailable if nothing was
// changed, and otherwise OutcomeUnknown.
//
// For a member of a cluster it goes to the primary, since a record that any other logged would be
// cut.
class AccountAdmin {
 public:
  explicit AccountAdmin(Folder folder) : folder_(std::move(folder)) {}

  // With no address. Throws NotFound.
  [[nodiscard]] net::Url url(const std::string& name);
  // Gives its URL, with no address. Throws Misuse or AlreadyExists.
  [[nodiscard]] net::Url add(const std::string& name, Role role);
  // Throws NotFound.
  void revoke(const std::string& name);
  // Says whether that changed anything. Once a second call has returned, any server goes by it.
  bool change_archive(const ArchiveSetting& archive);
  // A server is asked as one of the accounts that remain. Throws if there is none.
  [[nodiscard]] Holdings holdings();
  // Throws FolderInUse if there is a server.
  void replace_keys();
  void close(const server::OnUnarchived& on_unarchived);

 private:
  [[nodiscard]] AccountAnswer ask(const AccountRequest& request);
  // Opens the store, or else gives the server's address.
  [[nodiscard]] std::optional<net::Address> open();
  [[nodiscard]] net::Address member_to_ask(const std::optional<net::Address>& own);
  [[nodiscard]] AccountAnswer take(const CommandReply& reply);

  Folder folder_;
  std::optional<StoppedDatabase> stopped_;
  std::optional<net::Address> primary_;  // As a member has just named it.
  bool reading_ = false;                 // It will change nothing.
  bool in_doubt_ = false;                // A change was sent, and not answered.
  std::optional<std::string> unarchived_;
};

}  // namespace strake::cli
