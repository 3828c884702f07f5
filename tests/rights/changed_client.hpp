#pragma once
#include "api/chunks.hpp"
#include "api/connect/connect.hpp"
#include "rights/yard.hpp"
#include "tree/tree.hpp"

namespace strake::test {

// The subcontractor works beneath the public library, and knows every page's number.
class ChangedClient : public Yard {
 public:
  [[nodiscard]] std::vector<PageId> chunks_of(ObjectId id) const {
    client::Work view(*spy_);
    const api::Chunks chunks(view, view.find(id).value().bytes);
    return {chunks.pages().begin(), chunks.pages().end()};
  }
  [[nodiscard]] Buffer stored(ObjectId id) const {
    client::Work view(*spy_);
    return Buffer::copy(view.find(id).value().bytes);
  }
  [[nodiscard]] PageId leaf_of(const Block& block, int part = 700) const {
    client::Work view(*spy_);
    return tree::Tree(view, root_of(block)).whole_leaf(block.key(part)).leaf.page;
  }
  [[nodiscard]] static PageId root_of(const Block& block) {
    return static_cast<PageId>(block.index);
  }

  void forge(const std::function<void(client::Work&)>& body) {
    client::Work update(*changed, {});
    body(update);
    update.commit();
  }
  [[nodiscard]] auto forging(std::function<void(client::Work&)> body) {
    return [this, body = std::move(body)] { forge(body); };
  }

  std::shared_ptr<client::Client> changed = api::connect(sub_url, {});

 private:
  std::shared_ptr<client::Client> spy_ = api::connect(server.url(), {});
};

}  // namespace strake::test
