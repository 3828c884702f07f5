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

Words with_keys(const char* command, std::span<const RunNumber> numbers) {
  Words words{command};
  for (const RunNumber number : numbers) words.push_back(std::to_string(number));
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
    if (purpose_ != Connection::Purpose::update) return true;
    send({"MULTI"});
    send(writes_);
    send({"EXEC"});
    receive();
    receive();
    return receive()->type != REDIS_REPLY_NIL;
  }

  void read(std::span<const RunNumber> numbers, std::span<Run> runs) override {
    if (purpose_ == Connection::Purpose::tour) {
      std::ranges::transform(numbers, runs.begin(),
                             [&](RunNumber number) { return unbundle(foreseen_.at(number)); });
      return;
    }
    const redisReply& values = get(numbers);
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
    const redisReply& values = get(numbers);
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
  const redisReply& get(std::span<const RunNumber> numbers) {
    const bool watches = purpose_ == Connection::Purpose::update;
    if (watches) send(with_keys("WATCH", numbers));
    send(with_keys("MGET", numbers));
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
