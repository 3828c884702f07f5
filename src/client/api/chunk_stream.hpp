#pragma once
#include "engine/writing/page_scan.hpp"
#include "model/stub.hpp"

namespace strake::api {

// Reads ahead the chunks of the large objects that a scan is coming to. Whatever keeps a stub as it
// is keeps its chunks too, so they need no locks of their own.
class ChunkStream {
 public:
  explicit ChunkStream(client::Work& work) : pages_(work.stream()) {}

  // For each committed page of the scan, in order, once it has come. The scan leaves out the
  // objects up to `after`.
  void expect(PageId id, const Page& page, ObjectId after);
  // The object's bytes. Nothing if they are not on their way: its stub is not the committed one, or
  // does not list its chunks, or an earlier chunk could not be read. It drops the objects that came
  // before.
  [[nodiscard]] std::optional<Buffer> take(ObjectId id, const Object& stub);

 private:
  struct Expected {
    ObjectId id{};
    Stub stub;
  };

  // If it throws, `pages_` and `expected_` are out of step.
  [[nodiscard]] std::optional<Buffer> take_in_step(ObjectId id, const Object& stub);
  // From then on each object is read by itself, and fails by itself.
  void give_up() noexcept;
  // Takes the first of `expected_` from the stream.
  [[nodiscard]] std::optional<Buffer> assemble();
  [[nodiscard]] const Page& next_page(PageId id);

  client::PageStream pages_;
  std::deque<Expected> expected_;
  std::vector<protocol::PageReply> arrived_;
  std::size_t next_ = 0;
  bool given_up_ = false;
};

}  // namespace strake::api
