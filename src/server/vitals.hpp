#pragma once
#include <map>
#include <mutex>

#include "core/premises.hpp"
#include "folder/folder.hpp"

namespace strake::server {

// What the server's own threads have to tell an operator. Thread-safe.
class Vitals final : public core::Premises {
 public:
  explicit Vitals(const Folder& folder) : folder_(folder) {}

  void on_monitor(std::string address);

  void flush_begins();
  void flush_ends(bool wrote);

  // The archive has all the log that it was given, up to `through`.
  void on_archived(CommitNumber through);
  void on_archive_failure(const std::string& reason);
  void on_archive_gap(CommitNumber resumes_after);
  void on_damage(const std::string& message) override;

  [[nodiscard]] core::HostReport report() override;
  [[nodiscard]] protocol::Credentials credentials() override;

 private:
  enum class Topic : std::uint8_t { damage, archive_stuck, archive_gap };
  void complain(Topic topic, std::string problem);

  const Folder& folder_;
  std::mutex mutex_;
  core::HostReport report_;
  std::map<Topic, std::string> problems_;
  Time flushing_since_ = never;
  Time archived_at_ = never;
};

}  // namespace strake::server
