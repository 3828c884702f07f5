#include <thread>
#include <utility>

#include "bench/check/ledger.hpp"
#include "bench/floor/channel.hpp"
#include "bench/floor/floor.hpp"
#include "bench/floor/wire.hpp"

namespace strake::bench {
namespace {

using floor::object_bytes;
using floor::Request;
using floor::Stretch;

// The least that it takes to read every byte.
std::uint64_t sum_of_words(Bytes bytes) {
  floor::prefetch_memory(bytes);
  std::uint64_t sum = 0;
  for (std::size_t at = 0; at + sizeof sum <= bytes.size(); at += sizeof sum)
    sum += load<std::uint64_t>(&bytes[at]);
  return sum;
}

// A blocking connection, made again after a failure.
class FloorLine {
 public:
  explicit FloorLine(const std::string& url) : address_(Address::in(url)) { connect(); }

  // Returns the frame, for a commit to add its objects to.
  floor::Frame& begin(Request::Kind kind, std::span<const Stretch> stretches,
                      std::uint32_t links = 0) {
    frame_.clear();
    frame_.add(Request{kind, static_cast<std::uint16_t>(stretches.size()), links});
    for (const Stretch stretch : stretches) frame_.add(stretch);
    return frame_;
  }

  // Sends what was begun, and returns the reply.
  Bytes exchange() {
    try {
      if (!channel_) connect();
      channel_->send(frame_);
      while (!channel_->receive(frame_)) {
      }
    } catch (const std::exception&) {
      channel_.reset();
      throw;
    }
    ++exchanges_;
    bytes_received_ += frame_.body().size();
    return frame_.body();
  }

  floor::Status status() {
    begin(Request::Kind::status, {});
    return load<floor::Status>(exchange().data());
  }

  [[nodiscard]] Counters counters() const { return exchanged(exchanges_, bytes_received_); }

 private:
  void connect() { channel_ = std::make_unique<floor::Channel>(floor::connect_to(address_)); }

  Address address_;
  std::unique_ptr<floor::Channel> channel_;
  floor::Frame frame_;
  std::uint64_t exchanges_ = 0;
  std::uint64_t bytes_received_ = 0;
};

class FloorClient final : public Client {
 public:
  FloorClient(const std::string& url, Shape shape, Model model, Ledger& ledger)
      : line_(url), shape_(shape), model_(model), ledger_(ledger) {}

  void execute(const Plan& plan, std::uint32_t& attempts) override {
    ++attempts;
    random_ = Random{plan.seed};
    if (model_ == Model::roam) {
      plan.trip.follows_route ? follow_route() : browse();
      read_cached(roam_runs_read);
      if (plan.trip.edits) commit(runs_per_edit, run_objects);
      return;
    }
    fetch_lacking(plan.runs);
    if (plan.think_until) std::this_thread::sleep_until(*plan.think_until);
    read_cached(plan.runs.size() - plan.glances);
    if (plan.chain) edit_chain();
    if (plan.changes.empty()) return;
    commit(plan.changes.size(), plan.glances > 0 ? glance_objects : run_objects);
    if (has_crews(model_)) note_changes(plan);
  }

  void inspect(const Tour& tour, std::uint32_t& attempts) override {
    constexpr std::uint32_t pages_at_once = 16;
    ++attempts;
    Guide guide(tour, shape_);
    guide.each_block([&](const Block& block) {
      for (std::uint32_t done = 0; done < block.runs * run_objects;
           done += pages_at_once * floor::page_objects) {
        stretches_.clear();
        want(pages_at_once, floor::page_objects);
        line_.begin(Request::Kind::fetch, stretches_);
        digest_ += sum_of_words(line_.exchange());
        guide.count(pages_at_once * floor::page_objects);
      }
    });
  }

  Counters counters() override { return line_.counters(); }

 private:
  static constexpr std::size_t run_bytes = run_objects * object_bytes;
  static constexpr std::size_t runs_per_reply = floor::largest_reply / run_bytes;
  static constexpr std::size_t roam_runs_read = 8;
  static constexpr std::uint32_t glance_objects = 2;

  // One exchange brings a top assembly, which is never cached, and the runs that the cache lacks.
  // Runs go stale only where crews share them. Trees, drawings and names cost nothing.
  void fetch_lacking(std::span<const RunNumber> runs) {
    stretches_.clear();
    for (const RunNumber run : runs) {
      if (shape_.is_top(run)) {
        stretches_.push_back(Stretch::draw(1, 1, random_));
      } else if (const Sighting newest = sighting(run, Sighting::read); held_.take(newest) > 0) {
        want(1, model_ == Model::tangle && newest.checksum != 0 ? glance_objects : run_parts);
      }
      if (stretches_.size() == runs_per_reply) fetch();
    }
    if (!stretches_.empty()) fetch();
  }

  [[nodiscard]] Sighting sighting(RunNumber run, Sighting::Use use) const {
    const auto version = has_crews(model_) ? ledger_.floor(run) >> 32 : 0;
    return {run, static_cast<std::uint32_t>(version), run_bytes, use};
  }

  void note_changes(const Plan& plan) {
    for (const Change& change : plan.changes) {
      const RunNumber run = plan.runs[change.index];
      ledger_.record(run, ledger_.floor(run) + Ledger::mark(1, 0));
      if (!shape_.is_top(run)) held_.take(sighting(run, Sighting::written));
    }
  }

  void edit_chain() {
    const std::uint32_t links = random_.between(shortest_chain, longest_chain);
    follow(links);
    commit(links, 1);
  }

  // What `roam` lacks at the standard size is taken as given, and so are the fewest fetches that
  // are known to bring it to an unchanged program: journal/unreleased/37-yardstick.md.
  void browse() {
    std::uint32_t runs = random_.between(0, 8);
    std::uint32_t singles = 9;
    for (std::uint32_t fetches = draw_about(1.47); fetches > 0; --fetches) {
      stretches_.clear();
      want(take_share(singles, fetches), 1);
      want(take_share(runs, fetches), run_parts);
      fetch();
    }
  }

  void follow_route() {
    std::uint32_t links = random_.between(1, 61);
    for (std::uint32_t fetches = draw_about(3.33); fetches > 0; --fetches) {
      follow(take_share(links, fetches));
    }
  }

  void follow(std::uint32_t links) {
    stretches_.clear();
    want(1, 1);
    line_.begin(Request::Kind::follow, stretches_, links);
    keep(line_.exchange());
  }

  std::uint32_t draw_about(double mean) {
    return static_cast<std::uint32_t>(mean + random_.unit());
  }

  static std::uint32_t take_share(std::uint32_t& left, std::uint32_t shares) {
    const std::uint32_t share = left / shares;
    left -= share;
    return share;
  }

  void want(std::size_t stretches, std::uint32_t objects) {
    const auto pages = static_cast<std::uint32_t>(shape_.objects() / floor::page_objects);
    for (; stretches > 0; --stretches) stretches_.push_back(Stretch::draw(objects, pages, random_));
  }

  void fetch() {
    line_.begin(Request::Kind::fetch, stretches_);
    keep(line_.exchange());
    stretches_.clear();
  }

  void commit(std::size_t stretches, std::uint32_t objects_in_each) {
    stretches_.clear();
    want(stretches, objects_in_each);
    floor::Frame& frame = line_.begin(Request::Kind::commit, stretches_);
    for (; stretches > 0; --stretches) {
      const std::span objects = frame.extend(objects_in_each * object_bytes);
      random_.fill(objects);
      keep(objects);
    }
    line_.exchange();
  }

  std::span<std::byte> somewhere_in_cache(std::size_t bytes) {
    return std::span(cache_).subspan(random_.below(cache_.size() - bytes), bytes);
  }
  void keep(Bytes objects) {
    std::ranges::copy(objects, somewhere_in_cache(objects.size()).begin());
  }
  void read_cached(std::size_t runs) {
    for (; runs > 0; --runs) digest_ += sum_of_words(somewhere_in_cache(run_bytes));
  }

  FloorLine line_;
  Shape shape_;
  Model model_;
  Ledger& ledger_;  // Its marks say only that a run has changed.
  Random random_;
  IdealCache held_{client_cache_bytes};  // Whole runs.
  // Less than a real one, but the clients' together are still far more than a processor holds.
  std::vector<std::byte> cache_ = std::vector<std::byte>(std::size_t{2} << 20, std::byte{1});
  std::vector<Stretch> stretches_;
  std::uint64_t digest_ = 0;
};

class FloorTarget final : public Target {
 public:
  FloorTarget(const std::string& url, Model model)
      : line_(url), shape_(line_.status().objects), model_(model) {}

  Shape shape() override { return shape_; }

  std::unique_ptr<Client> connect(const std::string& url, Ledger& ledger) override {
    return std::make_unique<FloorClient>(url, shape_, model_, ledger);
  }

  std::optional<CpuUse> cpu_use() override {
    try {
      return CpuUse{line_.status().cpu_seconds};
    } catch (const std::exception&) {
      return std::nullopt;
    }
  }

 private:
  FloorLine line_;
  Shape shape_;
  Model model_;
};

}  // namespace

std::unique_ptr<Target> open_floor(const std::string& url, Model model) {
  return std::make_unique<FloorTarget>(url, model);
}

}  // namespace strake::bench
