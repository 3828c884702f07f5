#pragma once
#include <optional>
#include <vector>

#include "base/containers.hpp"
#include "protocol/replies.hpp"

namespace strake::client {

// A page that this client is filling.
struct OpenPage {
  PageId page = 0;
  Serial first_serial = 0;
  Serial taken = 0;  // Up to fresh_serials.
  std::size_t size = 0;

  [[nodiscard]] ObjectId take_id(std::size_t footprint) {
    size += footprint;
    return object_id(page, first_serial + taken++);
  }
};

// The pages and serials that the server has set aside for this session, so that creating an object
// seldom needs a message. Whatever is taken from here is never put back unused.
class IdPool {
 public:
  [[nodiscard]] std::optional<OpenPage> take_page(FileId file);
  // How many pages to ask for: twice as many as it was last given.
  [[nodiscard]] std::uint32_t appetite(FileId file) { return files_[file].appetite; }
  void add_pages(const protocol::FreshPages& pages);
  // Known once any pages have been added.
  [[nodiscard]] Serial id_origin() const { return id_origin_; }

  // One transaction at a time fills an open page, so that what it creates stays together.
  [[nodiscard]] std::optional<OpenPage> borrow(FileId file);
  void give_back(FileId file, OpenPage page) { files_[file].open.push_back(page); }

  [[nodiscard]] bool has_serials() const { return !blocks_.empty(); }
  [[nodiscard]] std::optional<Serial> take_serial(PageId page);
  [[nodiscard]] std::optional<FileId> file_of(PageId page) const;
  void add_serials(ExtentIndex extent, protocol::Serials serials);

  // An id from here has been reserved. The first transaction to create it may take it back, and is
  // then like any other that took an id. take_reserved() gives its file, if it may.
  void note_reserved(ObjectId id, FileId file);
  [[nodiscard]] std::optional<FileId> take_reserved(ObjectId id);

  // Ids that some transaction has chosen for itself, though they may be here or have just left.
  void note_adopted(std::span<const protocol::PageObjects> adopted);
  [[nodiscard]] std::size_t adopted_pages() const { return adopted_.size(); }
  [[nodiscard]] bool is_adopted(ObjectId id) const;
  // Lets go of every page and serial.
  void drain();
  // Forgets the adoptions too. Nothing that was taken in an earlier generation may come back.
  void start_afresh();
  [[nodiscard]] std::uint64_t generation() const { return generation_; }

 private:
  struct File {
    std::vector<OpenPage> unused;  // The next is last.
    std::vector<OpenPage> open;
    std::uint32_t appetite = 1;
  };

  struct Block {
    protocol::Serials serials;
    HashMap<PageId, std::uint32_t> used;
  };

  struct Reserved {
    FileId file{};
    ObjectSet serials;
  };

  Serial id_origin_ = 0;
  HashMap<FileId, File> files_;
  HashMap<PageId, Reserved> reserved_;
  HashMap<ExtentIndex, Block> blocks_;
  HashMap<PageId, ObjectSet> adopted_;
  std::uint64_t generation_ = 0;
};

}  // namespace strake::client
