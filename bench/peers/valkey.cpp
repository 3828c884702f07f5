// A key for each run. A view is one MGET; an edit is WATCH and MGET, then MULTI, MSET and EXEC.
// Valkey has no snapshots, so a tour fetches its whole route in one MGET and then walks the copy.
#include <regex>
#include <unordered_map>

#include <hiredis/hiredis.h>
#include <strake/text.hpp>

#include "bench/peers/bundle.hpp"
#include "bench/peers/peer.hpp"

namespace strake::bench {
namespace {

using Words = std::vector<std::string>;
using Reply = std::unique_ptr<redisReply, decltype(&freeReplyObject)>;

Bytes bytes_in(const redisReply& reply) { return bytes_of({reply.str, reply.len}); }

std::string key_of(RunNumber run) { return std::to_string(run); }
std::string key_of(ObjectId id) { return "o" + std::to_string(static_cast<std::uint64_t>(id)); }

Words with_keys(const char* command, const auto& subjects) {
  Words words{command};
  for (const auto subject : subjects) words.push_back(key_of(subject));
  return words;
}

class ValkeySession final : public Session {
 public:
  ValkeySession(const Address& address, Connection::Purpose purpose)
      : context_(redisConnect(address.host.c_str(), std::stoi(address.port)), redisFree),
        purpose_(purpose) {
    if (context_->err != 0) throw std::runtime_error(context_->errstr);
    context_->reader->maxbuf = 0;  // Keep the buffer between replies.
  }

  bool attempt(const std::function<void(Access&)>& body) override {
    replies_.clear();
    foreseen_.clear();
    writes_ = {"MSET"};
    body(*this);
    return purpose_ != Connection::Purpose::update || execute({writes_});
  }

  // Reads in several steps see no one state. So a view watches too, and an answer is wrong only if
  // nothing has changed.
  bool attempt_on_objects(const std::function<ObjectChanges()>& body) override {
    replies_.clear();
    ObjectChanges changes;
    try {
      changes = body();
    } catch (const WrongAnswer&) {
      if (execute({})) throw;
      return false;
    }
    Words writes{"MSET"};
    for (const auto* objects : {&changes.created, &changes.written}) {
      for (const auto& [id, bytes] : *objects) writes.insert(writes.end(), {key_of(id), bytes});
    }
    const Words erasures = with_keys("DEL", changes.erased);
    return execute({writes, erasures});
  }

  void get_objects(std::span<const ObjectId> ids,
                   const std::function<void(ObjectId, Bytes)>& found) override {
    const redisReply& values = get(ids, true);
    for (std::size_t i = 0; i < ids.size(); ++i) {
      if (values.element[i]->type != REDIS_REPLY_NIL) found(ids[i], bytes_in(*values.element[i]));
    }
  }

  std::uint64_t new_serial() override { return call({"INCR", "serials"})->integer; }
  void make_room_for_objects() override {}

  void read(std::span<const RunNumber> numbers, std::span<Run> runs) override {
    if (purpose_ == Connection::Purpose::tour) {
      std::ranges::transform(numbers, runs.begin(),
                             [&](RunNumber number) { return unbundle(foreseen_.at(number)); });
      return;
    }
    const redisReply& values = get(numbers, purpose_ == Connection::Purpose::update);
    for (std::size_t i = 0; i < numbers.size(); ++i)
      runs[i] = unbundle(bytes_in(*values.element[i]));
  }

  void save(const Run& old, Revision& revision) override {
    writes_.push_back(std::to_string(revision.assembly.header.run));
    writes_.push_back(bundle(old, revision));
  }

  void foresee(std::span<const Block> route) override {
    const Shape shape(loaded().value());
    std::vector<RunNumber> numbers = shape.tops();
    for (const Block& block : route) {
      for (std::uint32_t i = 0; i < block.runs; ++i) numbers.push_back(block.first + i);
    }
    const redisReply& values = get(numbers, false);
    for (std::size_t i = 0; i < numbers.size(); ++i)
      foreseen_[numbers[i]] = bytes_in(*values.element[i]);
  }

  void scan(const Block& block, const std::function<void(Bytes)>& visit) override {
    for (std::uint32_t i = 0; i < block.runs; ++i)
      visit_bundle(foreseen_.at(block.first + i), visit);
  }

  std::optional<std::uint64_t> loaded() override {
    const Reply reply = call({"GET", "objects"});
    if (reply->type == REDIS_REPLY_NIL) return std::nullopt;
    return std::stoull(reply->str);
  }

  void begin_load() override { call({"DEL", "objects"}); }

  void load(const Shape& shape, RunNumber first, std::uint32_t runs) override {
    Words words{"MSET"};
    for (RunNumber run = first; run < first + runs; ++run) {
      words.insert(words.end(), {std::to_string(run), original_bundle(shape, run)});
    }
    call(words);
  }

  void end_load(const Shape& shape) override {
    call({"SET", "objects", std::to_string(shape.objects())});
  }

  double cpu_seconds() override {
    const std::string info = call({"INFO", "cpu"})->str;
    std::smatch used;
    std::regex_search(info, used, std::regex(R"(used_cpu_sys:(\S+)\s+used_cpu_user:(\S+))"));
    return std::stod(used[1]) + std::stod(used[2]);
  }

 private:
  // Runs the commands that have keys, all at once, unless a watched key has changed.
  bool execute(std::initializer_list<std::reference_wrapper<const Words>> commands) {
    std::size_t queued = 1;
    send({"MULTI"});
    for (const Words& command : commands) {
      if (command.size() == 1) continue;
      send(command);
      ++queued;
    }
    send({"EXEC"});
    for (; queued > 0; --queued) receive();
    return receive()->type != REDIS_REPLY_NIL;
  }

  template <class Subjects>
  const redisReply& get(const Subjects& subjects, bool watches) {
    if (watches) send(with_keys("WATCH", subjects));
    send(with_keys("MGET", subjects));
    if (watches) receive();
    return *replies_.emplace_back(receive());
  }

  // Commands are buffered until the next receive().
  void send(const Words& words) {
    std::vector<const char*> starts;
    std::vector<std::size_t> sizes;
    for (const std::string& word : words) {
      starts.push_back(word.data());
      sizes.push_back(word.size());
    }
    redisAppendCommandArgv(context_.get(), static_cast<int>(words.size()), starts.data(),
                           sizes.data());
  }

  Reply receive() {
    void* received = nullptr;
    if (redisGetReply(context_.get(), &received) != REDIS_OK)
      throw std::runtime_error(context_->errstr);
    Reply reply(static_cast<redisReply*>(received), freeReplyObject);
    if (reply->type == REDIS_REPLY_ERROR) throw std::runtime_error(reply->str);
    return reply;
  }

  Reply call(const Words& words) {
    send(words);
    return receive();
  }

  std::unique_ptr<redisContext, decltype(&redisFree)> context_;
  Connection::Purpose purpose_;
  std::vector<Reply> replies_;
  std::unordered_map<RunNumber, Bytes> foreseen_;
  Words writes_;
};

}  // namespace

std::unique_ptr<Session> dial_valkey(const Address& address, Connection::Purpose purpose) {
  return std::make_unique<ValkeySession>(address, purpose);
}

}  // namespace strake::bench
