#include "api/open.hpp"
#include "base/codec.hpp"
#include "link/dial.hpp"
#include "protocol/replies.hpp"
#include "support/database_test.hpp"
#include "support/patiently.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;

enum class Loss : std::uint8_t { nothing, commit, acknowledgement };

// A real link that loses one commit or acknowledgement when told to, and breaks there.
class LossyLink final : public client::Link, client::Link::Listener {
 public:
  LossyLink(std::unique_ptr<Link> link, std::atomic<Loss>& loss)
      : link_(std::move(link)), loss_(loss) {}

  void start(Link::Listener& listener) override {
    listener_ = &listener;
    link_->start(*this);
  }
  void stop() override { link_->stop(); }
  void connect(Attempt attempt, const std::string& address) override {
    greeted_ = false;
    attempt_ = attempt;
    link_->connect(attempt, address);
  }
  void send(Attempt attempt, Buffer frame) override {
    if (std::exchange(greeted_, true) && is_commit(frame.bytes()) && loses(Loss::commit)) return;
    if (broken_ != attempt_) link_->send(attempt, std::move(frame));
  }
  void disconnect(Attempt attempt) override { link_->disconnect(attempt); }
  Time now() override { return link_->now(); }
  std::uint64_t random() override { return link_->random(); }
  void wait(std::unique_lock<std::mutex>& lock, Time deadline, Wakeup& wakeup) override {
    link_->wait(lock, deadline, wakeup);
  }
  void wake(Wakeup& wakeup) override { link_->wake(wakeup); }

 private:
  static bool is_commit(Bytes frame) {
    return std::holds_alternative<protocol::Commit>(decode<protocol::ClientMessage>(frame).request);
  }
  static bool is_acknowledgement(Bytes frame) {
    const auto decoded = decode<protocol::ServerFrame>(frame);
    const auto* message = std::get_if<protocol::ServerMessage>(&decoded);
    return message != nullptr &&
           std::ranges::any_of(message->answers, [](const protocol::Answer& answer) {
             return std::holds_alternative<protocol::Committed>(answer.reply);
           });
  }
  bool loses(Loss what) {
    if (!loss_.compare_exchange_strong(what, Loss::nothing)) return false;
    broken_ = attempt_.load();
    return true;
  }

  void on_connected(Attempt attempt) override { listener_->on_connected(attempt); }
  void on_frame(Attempt attempt, Bytes frame) override {
    if (is_acknowledgement(frame)) loses(Loss::acknowledgement);
    if (broken_ != attempt) listener_->on_frame(attempt, frame);
  }
  void on_closed(Attempt attempt, const protocol::Failure& why) override {
    listener_->on_closed(attempt, why);
  }
  void on_tick() override {
    if (broken_ == attempt_) {
      listener_->on_closed(broken_, {protocol::Cause::unavailable, "the test broke the link"});
    }
    listener_->on_tick();
  }

  std::unique_ptr<Link> link_;
  std::atomic<Loss>& loss_;
  Link::Listener* listener_ = nullptr;
  bool greeted_ = false;
  std::atomic<Attempt> attempt_ = 0;
  std::atomic<Attempt> broken_ = ~Attempt{0};
};

class Reruns : public DatabaseTest {
 public:
  Database lossy() {
    net::Dialed dialed = net::dial(server.url());
    return api::open(std::make_unique<LossyLink>(std::move(dialed.link), loss),
                     {dialed.account, dialed.secret, "lossy", 1 << 20, 30s});
  }

  Database connect_hastily() {
    return patiently([this] { return connect({.timeout = 1s}); });
  }

  // Makes `tx` lose to another transaction.
  void interfere(Transaction& tx) {
    tx.read(counter);
    other.update([&](Transaction& rival) { increment(rival, counter); });
  }

  ObjectId counter = create("0");
  int runs = 0;
  std::atomic<Loss> loss = Loss::nothing;
  std::function<void(Transaction&)> count = [this](Transaction& tx) {
    ++runs;
    increment(tx, counter);
  };
};

TEST_F(Reruns, FollowAConflictWhateverTheFunctionDoesWithIt) {
  const std::array<std::function<void()>, 3> reactions{[] { throw; }, [] {},
                                                       [] { throw std::logic_error("wrapped"); }};
  for (const auto& react : reactions) {
    runs = 0;
    const int before = std::stoi(text(db, counter));
    const int result = db.update([&](Transaction& tx) {
      try {
        if (++runs == 1) {
          interfere(tx);
          text(db, counter);  // By now the client has heard.
        }
        increment(tx, counter);
      } catch (const Conflict&) {
        react();
      }
      return runs;
    });
    EXPECT_EQ(result, 2);
    EXPECT_EQ(text(other, counter), std::to_string(before + 2));
  }
}

TEST_F(Reruns, DoNotFollowTheFunctionsOwnException) {
  const auto body = [&](Transaction& tx) {
    count(tx);
    throw std::logic_error("mine");
  };
  EXPECT_THROW(db.update(body), std::logic_error);
  EXPECT_EQ(runs, 1);
  EXPECT_EQ(text(db, counter), "0");
}

TEST_F(Reruns, FollowARestart) {
  db.update([&](Transaction& tx) {
    count(tx);
    if (runs == 1) server.restart();
  });
  EXPECT_EQ(runs, 2);

  const ObjectId uncached = create(std::string(10'000, 'x'));
  other.view([&](View& view) {
    EXPECT_EQ(text(view, counter), "1");
    if (++runs == 3) server.restart();
    view.read(uncached);
  });
  EXPECT_EQ(runs, 4);
}

TEST_F(Reruns, DoNotFollowAWaitThatTookTheWholeTimeout) {
  Database hasty = connect_hastily();
  server.freeze();
  const auto ask_until_it_is_frozen = [&](Transaction& tx) {
    ++runs;
    for (int file = 0;; ++file) tx.create_file(std::to_string(file));
  };
  EXPECT_THROW(hasty.update(ask_until_it_is_frozen), Unavailable);
  server.thaw();
  EXPECT_EQ(runs, 1);
}

TEST_F(Reruns, GiveUpWhileTheServerIsDown) {
  Database hasty = connect_hastily();
  server.kill();
  EXPECT_TRUE(thrown<Unavailable>([&] { hasty.update(count); }).retryable());
  EXPECT_THROW(std::ignore = connect({.timeout = 200ms}), Unavailable);
}

TEST_F(Reruns, SettleALostAcknowledgement) {
  Database client = lossy();
  loss = Loss::acknowledgement;
  client.update(count);
  EXPECT_EQ(runs, 1);
  loss = Loss::commit;
  client.update(count);
  EXPECT_EQ(runs, 3);
  EXPECT_EQ(text(db, counter), "2");
}

TEST_F(Reruns, DoNotApplyToACommitByHand) {
  Database client = lossy();
  Transaction tx = client.begin();
  count(tx);
  loss = Loss::commit;
  EXPECT_EQ(thrown<OutcomeUnknown>([&] { tx.commit(); }).id(), tx.id());
  EXPECT_EQ(db.outcome(tx.id()).outcome, Outcome::aborted);
}

TEST_F(Reruns, LeaveNothingUnderTheIdsOfARunThatLost) {
  std::vector<ObjectId> made;
  db.update([&](Transaction& tx) {
    made.push_back(tx.create_near(counter, bytes_of("new")));
    if (runs == 0) interfere(tx);
    count(tx);
  });
  ASSERT_GT(made.size(), 1U);
  other.view([&](View& view) {
    EXPECT_EQ(std::ranges::count_if(made, [&](ObjectId id) { return view.contains(id); }), 1);
    EXPECT_TRUE(view.contains(made.back()));
  });
}

TEST_F(Reruns, ShareAGivenId) {
  const TransactionId id = db.new_transaction_id();
  const auto body = [&](Transaction& tx) {
    EXPECT_EQ(tx.id(), id);
    if (runs == 0) interfere(tx);
    count(tx);
  };
  db.update(body, {.id = id});
  EXPECT_EQ(runs, 2);
  EXPECT_EQ(other.outcome(TransactionId::parse(id.to_string())).outcome, Outcome::committed);

  // Unavailable would say that it had not committed.
  EXPECT_THROW(db.update(count, {.id = id}), Misuse);
  EXPECT_EQ(text(db, counter), "2");
}

TEST_F(Reruns, EndWithAGivenId) {
  const TransactionId asked = db.new_transaction_id();
  EXPECT_EQ(other.outcome(asked).outcome, Outcome::aborted);
  EXPECT_THROW(db.update(count, {.id = asked}), Unavailable);

  const TransactionId stale = db.new_transaction_id();
  server.restart();
  EXPECT_THROW(db.update(count, {.id = stale}), Unavailable);
  EXPECT_EQ(other.outcome(stale).outcome, Outcome::aborted);

  Database client = lossy();
  loss = Loss::commit;
  EXPECT_THROW(client.update(count, {.id = client.new_transaction_id()}), Unavailable);
  EXPECT_EQ(text(db, counter), "0");
}

TEST_F(Reruns, AnUpdateThatChangesNothingHasCommitted) {
  const TransactionId id = db.new_transaction_id();
  db.update([&](Transaction& tx) { tx.read(counter); }, {.id = id});
  EXPECT_EQ(other.outcome(id).outcome, Outcome::committed);
}

TEST_F(Reruns, AnIdFromAnotherHistoryIsDiscarded) {
  TransactionId id = db.new_transaction_id();
  ++id.history;
  EXPECT_THROW(db.outcome(id), HistoryDiscarded);
}

}  // namespace
}  // namespace strake::test
