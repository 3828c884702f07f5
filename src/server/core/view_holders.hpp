#pragma once
#include <map>

#include "core/sessions.hpp"

namespace strake::core {

// S6: tells the store whose views keep its old versions, so that the account that keeps most is the
// one to lose a view. Only commits make versions old.
class ViewHolders {
 public:
  ViewHolders(Store& store, const Sessions& sessions) : store_(store), sessions_(sessions) {}

  void on_commits(Time now) {
    if (now < due_) return;
    due_ = now + std::chrono::seconds(1);
    store_.note_holders(store_.expiry_is_near() ? list() : std::vector<ViewHolder>());
  }

 private:
  // Empty if one account has them all.
  [[nodiscard]] std::vector<ViewHolder> list() const {
    const auto& connected = sessions_.connected();
    const auto differs = [&](const auto& entry) {
      return entry.second->peer.account != connected.begin()->second->peer.account;
    };
    if (std::ranges::none_of(connected, differs)) return {};
    std::vector<ViewHolder> holders;
    std::map<std::string_view, std::size_t> numbers;
    for (const auto& [id, session] : connected) {
      const auto account = numbers.try_emplace(session->peer.account, numbers.size() + 1).first;
      for (const auto& [key, view] : session->mailbox().views()) {
        holders.push_back({view.snapshot.commit(), account->second});
      }
    }
    return holders;
  }

  Store& store_;
  const Sessions& sessions_;
  Time due_;
};

}  // namespace strake::core
