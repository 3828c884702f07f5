// Other accounts' libraries follow stubs, lists of chunks and uploads' records. None that a limited
// account writes leads to another object's chunks.
#include "api/catalogue.hpp"
#include "rights/changed_client.hpp"
#include "server/raw_client.hpp"
#include "tree/editor.hpp"

namespace strake::test {
namespace {

using client::Work;

class ForgedObjects : public ChangedClient {
 public:
  using Forgery = std::function<void(Work&)>;

  void expect_denied(const std::vector<Forgery>& forgeries) {
    for (int index = 0; const Forgery& forgery : forgeries) {
      EXPECT_THAT(forging(forgery), is_denied("large object")) << "forgery " << index++;
    }
  }
  [[nodiscard]] static Forgery putting(ObjectId id, Buffer bytes, Kind kind = Kind::stub) {
    return [=](Work& work) { work.put(id, kind, bytes.bytes()); };
  }
  [[nodiscard]] static Buffer stub_over(std::vector<PageId> pages, std::uint64_t size) {
    return encode(Stub{.size = size, .pages = std::move(pages)});
  }
  [[nodiscard]] ObjectId list_of(ObjectId id) const {
    return object_id(api::Chunks::directory_in(stored(id).bytes()).at(0), chunk_serial);
  }
  [[nodiscard]] static ObjectId new_record(Work& work) {
    const Owner uploader(Owner::Kind::upload, work.limited_tag().value());
    return object_id(work.fresh_page(uploader), record_serial);
  }
  // An upload of one chunk.
  [[nodiscard]] ObjectId commit_record() {
    ObjectId record{};
    forge([&](Work& work) {
      api::Chunks chunks(work);
      chunks.add_under(record = new_record(work));
      chunks.assign(bytes_of("uploaded"));
      work.put(record, Kind::internal, chunks.save().bytes());
    });
    return record;
  }
  [[nodiscard]] static OwnerOrder publishing(ObjectId record, ObjectId id) {
    return {page_of(record), {Owner::Kind::published, id}};
  }
};

TEST_F(ForgedObjects, AStubListsNoOtherObjectsChunks) {
  ASSERT_EQ(page_of(deck.sketch), page_of(deck.drawing));
  for (const ObjectId victim :
       {secret.sketch, secret.drawing, secret.scan, deck.drawing, deck.scan}) {
    expect_denied({putting(deck.sketch, stored(victim))});
  }
  const PageId user_page = page_of(secret.parts[0]);
  expect_denied({putting(deck.sketch, stub_over({user_page}, 100)),
                 putting(deck.sketch, stub_over({leaf_of(secret)}, 100)),
                 putting(deck.sketch, stub_over({PageId{1} << 30}, 100)),
                 putting(deck.sketch, Buffer::copy(bytes_of("no stub")))});

  EXPECT_TRUE(read(admin, deck.sketch) == deck.text(sketch_size));
  admin.update([&](Transaction& tx) {
    tx.write(deck.sketch, bytes_of(deck.text(drawing_size)));
    tx.write(secret.drawing, bytes_of(secret.text(drawing_size)));
  });
  admin.update([](Transaction& tx) { tx.drop_file("deck"); });
  expect_secret_unchanged();
}

TEST_F(ForgedObjects, APatchCannotRedirectAStub) {
  const Buffer own = stored(deck.sketch);
  const Buffer other = stored(secret.sketch);
  expect_denied({[&](Work& work) {
    work.patch(deck.sketch, own.size(), other.bytes(), own.size() - sizeof(PageId), own.size());
  }});
}

TEST_F(ForgedObjects, AListOfChunksListsNoOtherObjects) {
  const auto beside_its_stub = [&](const Forgery& forgery) -> Forgery {
    return [forgery, stub = putting(deck.scan, stored(deck.scan))](Work& work) {
      stub(work);
      forgery(work);
    };
  };
  const ObjectId list = list_of(deck.scan);
  const Buffer theirs = stored(list_of(secret.scan));
  const auto patching = [&](const Buffer& now, std::size_t from, std::size_t to) -> Forgery {
    return [=](Work& work) { work.patch(list, now.size(), now.bytes(), from, to); };
  };
  const auto through_a_plain_chunk = [&](Work& work) {
    const PageId page = work.fresh_page(Owner(Owner::Kind::chunk, deck.scan));
    work.put(object_id(page, chunk_serial), Kind::internal, theirs.bytes());
    work.put(deck.scan, Kind::stub, stub_over({page}, scan_size).bytes());
  };
  expect_denied({beside_its_stub(putting(list, theirs, Kind::internal)),
                 beside_its_stub(patching(theirs, 8, 12)), beside_its_stub(patching(theirs, 8, 9)),
                 beside_its_stub(patching(Buffer::copy(stored(list).bytes().subspan(3)), 1, 5)),
                 beside_its_stub(putting(list, stored(list), Kind::plain)), through_a_plain_chunk,
                 // Then an engineer's bytes would become a list.
                 putting(deck.scan, stub_over({page_of(list)}, 100))});
  forge(beside_its_stub(patching(stored(list), 8, 12)));
  EXPECT_TRUE(read(admin, deck.scan) == deck.text(scan_size));
}

TEST_F(ForgedObjects, NoStubOrRecordHidesOnAnotherKindOfPage) {
  const Buffer theirs = stored(secret.sketch);
  const PageId chunk = chunks_of(deck.sketch)[0];
  const auto on_its_chunk = [&](Serial serial, Kind kind) -> Forgery {
    return [&, serial, kind](Work& work) {
      work.put(deck.sketch, Kind::stub, stored(deck.sketch).bytes());
      work.put(object_id(chunk, serial), kind, theirs.bytes());
    };
  };
  expect_denied({on_its_chunk(chunk_serial, Kind::stub),
                 on_its_chunk(record_serial, Kind::internal),
                 putting(deck.parts[0], theirs, Kind::internal)});
  EXPECT_THAT(forging(putting(object_id(leaf_of(deck), 99), theirs)), is_denied("out of its tree"));
}

// Otherwise it could change an object that another has claimed, and no watch would tell.
TEST_F(ForgedObjects, AChunkChangesOnlyAlongWithItsStub) {
  const ObjectId chunk = object_id(chunks_of(deck.drawing)[0], chunk_serial);
  expect_denied({[&](Work& work) {
    work.put(deck.sketch, Kind::stub, stored(deck.sketch).bytes());
    work.erase(chunk);
  }});
}

TEST_F(ForgedObjects, AnUploadsRecordListsNoOtherObjectsChunks) {
  const auto list = [](Work& work, ObjectId record) {
    tree::Editor editor;
    editor.assign({work, api::roots::uploads}, api::key_of(fmt::underlying(record)), 0);
    editor.place(work);
  };
  EXPECT_THAT(forging([&](Work& work) { list(work, secret.drawing); }),
              is_denied("sub is limited"));
  for (const ObjectId victim : {secret.drawing, secret.scan, deck.drawing}) {
    expect_denied({[&](Work& work) {
      const ObjectId record = new_record(work);
      work.put(record, Kind::internal, stored(victim).bytes());
      list(work, record);
    }});
  }
  Database sweeper = Database::connect(server.url());
  sweeper.upload().append(bytes_of(deck.text(scan_size)));
  expect_secret_unchanged();
}

// A sweep would find the record, and erase the chunks of the object.
TEST_F(ForgedObjects, ARecordIsGoneOnceItIsPublished) {
  const ObjectId record = commit_record();
  const Buffer stub = stored(record);
  const auto publish = [&](Work& work) {
    work.put(deck.parts[0], Kind::stub, stub.bytes());
    work.name_owner(publishing(record, deck.parts[0]));
  };
  expect_denied({putting(deck.parts[0], stub), publish});
  forge([&](Work& work) {
    publish(work);
    work.erase(record);
  });
  EXPECT_EQ(read(admin, deck.parts[0]), "uploaded");
  expect_denied({putting(record, stub, Kind::internal)});
}

TEST_F(ForgedObjects, TwoCommitsAtOnceCannotBothPublishOneUpload) {
  const ObjectId record = commit_record();
  const std::array heirs{deck.parts[0], deck.parts[1000]};
  const Buffer stub = stored(record);
  // A reader holds both up until each has arrived, unless it is overruled first.
  RawClient raw(sub_url);
  const protocol::PageObjects read_lock{page_of(record), ObjectSet(record_serial)};
  std::ignore = raw.ask(
      {.disclosure = {.begun = {{9}}},
       .request = protocol::Fetch{.key = 9, .pages = {{read_lock.page, read_lock.objects}}}});
  for (protocol::Key key = 1; const ObjectId heir : heirs) {
    RedoBuilder redo;
    add_order(redo, publishing(record, heir));
    const auto erase_record = [&] { redo.erase(record); };
    if (record < heir) erase_record();
    redo.put(heir, Kind::stub, stub.bytes());
    if (record > heir) erase_record();
    raw.send(
        {.disclosure = {.begun = {{key}}}, .request = protocol::Commit{key, key, redo.finish()}});
    ++key;
  }
  raw.send({.disclosure = {.ended = {9}}});
  int committed = 0;
  for (int answered = 0; answered < 2;) {
    const protocol::ServerFrame frame = raw.receive().value();
    const auto* message = std::get_if<protocol::ServerMessage>(&frame);
    if (message == nullptr) continue;
    for (const protocol::Answer& answer : message->answers) {
      committed += std::holds_alternative<protocol::Committed>(answer.reply) ? 1 : 0;
      ++answered;
    }
  }
  EXPECT_EQ(committed, 1);
  EXPECT_NE(read(admin, heirs[0]), read(admin, heirs[1]));
}

TEST_F(ForgedObjects, TheLibraryKeepsTheRulesAtEverySize) {
  const std::array<std::size_t, 4> sizes{10, sketch_size, 4 * limits::mib, scan_size};
  const ObjectId id = deck.parts[0];
  for (const std::size_t before : sizes) {
    for (const std::size_t after : sizes) {
      Upload upload = sub.upload();
      upload.append(bytes_of(std::string(before, 'u')));
      sub.update([&](Transaction& tx) {
        tx.write(id, upload);
        tx.patch(id, before, bytes_of("appended"));
        tx.erase(tx.create(deck.file, bytes_of(std::string(after, 'e'))));
      });
      sub.update(
          [&](Transaction& tx) { tx.patch(id, before, bytes_of(std::string(after / 8, 'p'))); });
      write(sub, id, std::string(after, 'w'));
      EXPECT_TRUE(read(admin, id) == std::string(after, 'w'));
    }
  }
  sub.update([&](Transaction& tx) { tx.erase(id); });
}

// The server reads no chunk, so an account can still spoil an object that it may write.
TEST_F(ForgedObjects, ASpoiltObjectIsNeverMisreadAndCanBeErased) {
  const std::vector<PageId> chunks = chunks_of(deck.drawing);
  forge(putting(deck.drawing, stub_over({chunks[0], chunks[0]}, 2 * Stub::chunk_size)));
  forge(putting(deck.sketch, stub_over(chunks_of(deck.sketch), sketch_size + 1)));
  forge([&](Work& work) {
    work.put(deck.scan, Kind::stub, stored(deck.scan).bytes());
    work.erase(list_of(deck.scan));
  });
  for (const ObjectId id : {deck.drawing, deck.sketch, deck.scan}) {
    EXPECT_THROW(std::ignore = read(admin, id), Corrupt);
  }
  EXPECT_THROW(write(admin, deck.drawing, deck.text(drawing_size)), Corrupt);
  const auto scan_file = [&](View& view) {
    std::ignore = std::ranges::distance(view.scan(deck.file));
  };
  admin.update([&](Transaction& tx) { tx.erase(deck.sketch); });
  admin.update([&](Transaction& tx) { tx.erase(deck.scan); });
  EXPECT_THROW(admin.view(scan_file), Corrupt);
  admin.update([](Transaction& tx) { tx.drop_file("deck"); });
  expect_secret_unchanged();
}

}  // namespace
}  // namespace strake::test
