#include "base/steps.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class LostClaim : public Stage {
 protected:
  struct Holder {
    Workstation& station;
    Database db;
    Claim claim;
  };

  Holder claim_p_with_timeout(Duration timeout) {
    Workstation& station = world.add_workstation("holder");
    Database db = world.connect(station, {.cache_bytes = limits::mib, .timeout = timeout});
    Claim claim = db.claim(p);
    return {station, std::move(db), std::move(claim)};
  }
  void lose_session(Actor& actor) {
    actor.reset(to_client);
    pass(1s);
  }
  // Leaves a's write of p in doubt, and a without its claims.
  void write_unanswered(Direction lost, std::string_view text) {
    Transaction txn = a.db.begin();
    set(txn, p, text);
    a.hold(lost);
    auto commit = a.start_commit(txn);
    pass(2 * lease);
    a.reset(to_client);
    a.rejoin();
    EXPECT_THROW(commit.get(), OutcomeUnknown);
    pass(1s);
  }
};

TEST_F(LostClaim, W2StopsASaveOverAnothersEdit) {
  const std::array<Action, 3> losses{[&] { a.reset(to_server); }, [&] { a.reset(to_client); },
                                     [&] { restart_server(); }};
  for (const std::string& start : {std::string("small"), std::string(100'000, 'x')}) {
    for (const Action& lose : losses) {
      a.read(p);  // The last round's claim has left its check.
      a.write({p}, start);
      const Claim claim = a.db.claim(std::array{p, q});
      lose();
      pass(10s);
      b.db.update([&](Transaction& txn) { txn.patch(p, 0, bytes_of("B")); });
      EXPECT_THAT([&] { a.write({q, p}, "draft"); },
                  testing::Throws<ClaimLost>(testing::Property(&ClaimLost::object, p)));
      EXPECT_TRUE(truth(p).starts_with("B"));
      EXPECT_EQ(truth(q), "0");
    }
  }
}

TEST_F(LostClaim, W2StopsEveryKindOfWrite) {
  const Claim claim = a.db.claim(std::array{p, q});
  lose_session(a);
  pass(10s);
  b.write({p}, "B");
  b.db.update([&](Transaction& txn) { txn.erase(q); });
  EXPECT_THROW(a.db.update([&](Transaction& txn) { txn.erase(p); }), ClaimLost);
  EXPECT_THROW(a.db.update([&](Transaction& txn) { txn.drop_file("p"); }), ClaimLost);
  EXPECT_THROW(a.db.update([&](Transaction& txn) { txn.create_at(q, {}); }), ClaimLost);
  Transaction by_hand = a.db.begin();
  by_hand.patch(p, 0, bytes_of("A"));
  EXPECT_THROW(by_hand.commit(), ClaimLost);
  EXPECT_EQ(truth(p), "B");
}

TEST_F(LostClaim, StopsASaveThatWouldUndoAnothersDrop) {
  const auto [part, neighbour] = a.db.update([](Transaction& txn) {
    const FileId parts = txn.create_file("parts");
    return std::array{txn.create(parts, {}), txn.create(parts, {})};
  });
  ASSERT_EQ(page_of(part), page_of(neighbour));
  const Revision before = b.db.create_revision("before");
  const Claim claim = a.db.claim(part);
  restart_server();
  pass(10s);
  b.db.update([](Transaction& txn) { txn.drop_file("parts"); });
  const auto save = [&, id = part](Transaction& txn) {
    txn.revert("parts", before);
    set(txn, id, "draft");
  };
  EXPECT_THROW(a.db.update(save), ClaimLost);
}

TEST_F(LostClaim, BH2LetsADropThroughIfItsObjectHasAlreadyGone) {
  const auto [part, second, third] = a.db.update([](Transaction& txn) {
    const FileId parts = txn.create_file("parts");
    return std::array{txn.create(parts, {}), txn.create(parts, {}), txn.create(parts, {})};
  });
  ASSERT_EQ(page_of(part), page_of(third));
  const Claim claim = a.db.claim(part);
  lose_session(a);
  pass(10s);
  b.write({part}, "B");
  const auto drop = [&] { a.db.update([](Transaction& txn) { txn.drop_file("parts"); }); };
  EXPECT_THROW(drop(), ClaimLost);
  b.db.update([id = part](Transaction& txn) { txn.erase(id); });
  drop();
  EXPECT_FALSE(b.db.view([id = second](View& view) { return view.contains(id); }));
}

TEST_F(LostClaim, W2LetsASaveThroughIfOnlyTheHolderHasChangedTheObject) {
  const Claim claim = a.db.claim(std::array{p, q});
  a.write({p}, "1");
  restart_server();
  b.write({p2, q}, "B");
  a.write({p}, "2");
  a.write({p}, "3");
  b.write({p}, "B");
  EXPECT_THROW(a.write({p}, "4"), ClaimLost);
}

TEST_F(LostClaim, W2EndsWithClaimLostAReadAndEitherAReleaseOrAnotherClaim) {
  Claim first = a.db.claim(std::array{p, q});
  restart_server();
  b.write({p, q}, "B");
  const Claim again = a.db.claim(p);
  a.read(p);
  EXPECT_THROW(a.write({p}, "A"), ClaimLost);
  a.write({p}, "A");
  EXPECT_THROW(a.write({q}, "A"), ClaimLost);
  first.release();
  EXPECT_THROW(a.write({q}, "A"), ClaimLost);
  a.read(q);
  a.write({q}, "A");
}

TEST_F(LostClaim, W2KnowsTheHoldersUnansweredCommitsFromOthers) {
  const Claim claim = a.db.claim(p);
  write_unanswered(to_client, "1");
  a.write({p}, "one");
  write_unanswered(to_server, "never");
  a.write({p}, "2");

  write_unanswered(to_client, "3");
  pass(10s);
  b.write({p}, "2");  // Undoes it.
  EXPECT_THROW(a.write({p}, "4"), ClaimLost);
}

TEST_F(LostClaim, AM1StopsASaveThatItsReleaseOvertakes) {
  Claim claim = a.db.claim(p);
  write_unanswered(to_client, "1");
  pass(10s);
  b.write({p}, "B");
  Transaction txn = a.db.begin();
  set(txn, p, "A");
  a.hold(to_client);
  auto commit = a.start_commit(txn);  // It asks what became of the first.
  ASSERT_FALSE(commit.done());
  auto release = a.start([&] { claim.release(); });
  a.rejoin();
  release.get();
  EXPECT_THROW(commit.get(), ClaimLost);
  EXPECT_EQ(truth(p), "B");
}

TEST_F(LostClaim, BB3StopsASaveWithAnUploadThatItsReleaseOvertakes) {
  const std::string mesh(3 * limits::mib, 'm');
  Claim claim = a.db.claim(p);
  lose_session(a);
  pass(10s);
  b.write({p}, "B");
  Upload upload = a.db.upload();
  upload.append(bytes_of(mesh));
  Upload others = b.db.upload();  // So that the list of uploads must be fetched again.
  others.append(bytes_of(mesh));
  Transaction txn = a.db.begin();
  set(txn, p, "A");
  txn.write(q, upload);
  a.hold(to_client);
  auto commit = a.start_commit(txn);
  auto release = a.start([&] { claim.release(); });
  a.rejoin();
  release.get();
  EXPECT_THROW(commit.get(), ClaimLost);
  EXPECT_EQ(truth(p), "B");
}

TEST_F(LostClaim, AW1LetsASaveThatItsReleaseOvertakesThroughIfNobodyHasChangedTheObject) {
  Claim claim = a.db.claim(p);
  write_unanswered(to_client, "1");
  Transaction txn = a.db.begin();
  set(txn, p, "A");
  a.hold(to_client);
  auto commit = a.start_commit(txn);
  ASSERT_FALSE(commit.done());
  auto release = a.start([&] { claim.release(); });
  a.rejoin();
  release.get();
  EXPECT_NO_THROW(commit.get());
  EXPECT_EQ(truth(p), "A");
  b.write({p}, "B");
  EXPECT_NO_THROW(a.write({p}, "unchecked"));
}

TEST_F(LostClaim, W2CountsACommitThatWasOnItsWayAsTheHoldersOwn) {
  b.retain({p});
  b.isolate();
  auto write = a.start_write(p, "1");
  ASSERT_FALSE(write.done());
  const Claim claim = a.db.claim(p);
  write.get();
  restart_server();
  a.write({p}, "2");
}

TEST_F(LostClaim, BG1CountsItSoEvenIfTheSessionEndsBeforeItsAnswer) {
  b.retain({p});
  b.isolate();
  auto write = a.start_write(p, "1");
  auto claiming = a.start([&] { return a.db.claim(p); });
  stall_disk();
  pass(2 * lease);  // The write enters the log, after the claim was granted.
  ASSERT_FALSE(write.done() || claiming.done());
  lose_session(a);
  resume_disk();
  const Claim claim = claiming.get();
  write.get();
  restart_server();
  a.write({p}, "2");
  EXPECT_EQ(truth(p), "2");
}

TEST_F(LostClaim, AB2StopsASaveOverTheUndoOfAnEditThatItHasRead) {
  const auto scan = [&](View& view) { std::ignore = std::ranges::distance(view.scan(file)); };
  const std::array<Action, 5> reads{
      [&] { a.read(p); }, [&] { a.db.update([&](Transaction& txn) { get(txn, p); }); },
      [&] { a.db.view(scan); }, [&] { a.db.update(scan); },
      [&] {
        View old = b.db.begin_view();
        const std::string token = old.share();
        b.write({p}, "0");
        a.read(p);
        EXPECT_EQ(a.db.view([&](View& view) { return get(view, p); }, token), "mistake");
      }};
  for (const Action& read : reads) {
    const Claim claim = a.db.claim(std::array{p, p2});
    restart_server();
    b.write({p}, "mistake");
    read();
    b.write({p}, "0");
    a.write({p2}, "A");
    EXPECT_THROW(a.write({p}, "mistake, painted"), ClaimLost);
    EXPECT_EQ(truth(p), "0");
    const Claim again = a.db.claim(p);
    a.read(p);
    restart_server();
    a.write({p}, "0");
  }
}

TEST_F(LostClaim, StopsASaveOverTheUndoOfAnEditThatOnlyAnotherConnectionRead) {
  Claim claim = a.db.claim(p);
  restart_server();
  b.write({p}, "mistake");
  const std::string draft = c.read(p);
  b.write({p}, "0");
  restart_server();
  EXPECT_THROW(a.write({p}, draft + ", painted"), ClaimLost);
  EXPECT_EQ(truth(p), "0");
  claim = a.db.claim(p);
  EXPECT_THROW(a.write({p}, draft + ", painted"), ClaimLost);
  a.write({p}, a.read(p) + ", painted");
}

TEST_F(LostClaim, WithNoTrailToAskAChangeToThePageStopsASaveUntilItIsMerged) {
  server.options.store.trail.bytes = 0;
  restart_server();
  Claim claim = a.db.claim(std::array{p, q});
  restart_server();
  b.write({p}, "mistake");
  b.write({p}, "0");
  pass(1min);
  a.write({q}, "A");
  EXPECT_THAT([&] { a.write({p}, "draft"); },
              testing::ThrowsMessage<ClaimLost>(testing::HasSubstr("may have changed")));
  claim = a.db.claim(p);
  a.read(p);
  b.write({p2}, "B");  // The new claim shows that this is a neighbour's.
  pass(1min);
  a.write({p}, "merged");
}

TEST_F(LostClaim, OfManyObjectsIsCheckedInAFewRoundTrips) {
  std::vector<ObjectId> parts(1000);
  std::vector<ObjectId> neighbours(parts.size());
  a.db.update([&](Transaction& txn) {
    for (std::size_t i = 0; i < parts.size(); ++i) {
      parts[i] = txn.create(file, bytes_of("part"));
      neighbours[i] = txn.create(file, bytes_of("neighbour"));
    }
  });
  const auto write_all = [](Actor& actor, const std::vector<ObjectId>& ids) {
    actor.db.update([&](Transaction& txn) {
      txn.prefetch(ids);
      for (const ObjectId id : ids) set(txn, id, "edited");
    });
  };
  const Claim claim = a.db.claim(parts);
  restart_server();
  write_all(b, neighbours);
  const std::uint64_t before = a.db.counters().round_trips;
  write_all(a, parts);
  EXPECT_LE(a.db.counters().round_trips - before, 6);
  b.write({parts[700]}, "edited");
  EXPECT_THAT([&] { write_all(a, parts); },
              testing::Throws<ClaimLost>(testing::Property(&ClaimLost::object, parts[700])));
}

TEST_F(LostClaim, NeitherAnEarlierGapNorALongTrailHidesWhoseObjectChanged) {
  for (int i = 0; i < 300; ++i) c.write({r}, std::string(1500, 'r'));
  restart_server();
  for (const std::string& name : server.disk().list("pages")) {
    if (name.find("trail-") == std::string::npos) continue;
    std::ranges::fill(server.disk().contents("pages/" + name.substr(name.find("trail-"))),
                      std::byte{1});
  }
  c.write({r}, "kept");
  ASSERT_THROW(std::ignore = c.db.history(p), TrailGap);
  for (const int commits : {0, 2000}) {  // One request does not read through so many.
    const Claim claim = a.db.claim(std::array{p, q});
    restart_server();
    for (int i = 0; i < commits; ++i) {
      c.db.update([&](Transaction& txn) { txn.bind(std::to_string(i), r); },
                  {.label = std::string(200, 'l')});
    }
    b.write({p2, q}, "0");
    Transaction checked = a.db.begin();
    set(checked, p, "draft");
    set(checked, q, "draft");
    EXPECT_THAT([&] { checked.commit(); },
                testing::ThrowsMessage<ClaimLost>(testing::HasSubstr(
                    fmt::format("{} was lost, and someone else has", fmt::underlying(q)))));
  }
}

TEST_F(LostClaim, AskingAboutOneOrReleasingItVisitsNoOther) {
  const auto ids = a.db.update([&](Transaction& txn) {
    std::vector<ObjectId> made(300);
    for (ObjectId& id : made) id = txn.create(file, {});
    return made;
  });
  std::vector<Claim> claims;
  for (const ObjectId id : ids) claims.push_back(a.db.claim(id));
  lose_session(a);
  const Claim fresh = a.db.claim(q);
  const std::uint64_t before = steps_taken;
  for (Claim& claim : claims) {
    EXPECT_FALSE(claim.held());
    claim.release();
  }
  EXPECT_LE(steps_taken - before, claims.size());
}

TEST_F(LostClaim, StopsASaveOverTheUndoOfAnEditThatCameUnasked) {
  const auto start = [&] {
    a.read(p);  // The last round's claim has left its check.
    a.write({p}, "0");
    Claim claim = a.db.claim(p);
    lose_session(a);
    pass(10s);
    return claim;
  };
  // `bring` has the server send p, though the client does not name it.
  const auto expect_refusal = [&](const std::function<void(View&)>& bring) {
    b.write({p}, "mistake");
    a.exchange();
    a.db.view([&](View& view) {
      bring(view);
      const std::uint64_t sent = a.db.counters().messages_sent;
      EXPECT_EQ(get(view, p), "mistake");
      EXPECT_EQ(a.db.counters().messages_sent, sent);
    });
    b.write({p}, "0");
    EXPECT_THROW(a.write({p}, "mistake, painted"), ClaimLost);
  };
  const auto refer_to_p = [&](ObjectId id) {
    b.write({id}, text_of(std::as_bytes(std::span(&p, 1))));
  };
  {
    SCOPED_TRACE("refreshed");
    const Claim claim = start();
    for (int i = 0; i < 3; ++i) a.read(p);
    expect_refusal([&](View& view) { get(view, objects.many.front()); });
  }
  {
    SCOPED_TRACE("guessed");
    refer_to_p(q);
    const Claim claim = start();
    expect_refusal([&](View& view) { get(view, q); });
  }
  {
    SCOPED_TRACE("hinted");
    refer_to_p(r);
    const Claim claim = start();
    expect_refusal([&](View& view) { view.prefetch({&r, 1}, Follow{}); });
  }
}

TEST_F(LostClaim, AB2StopsItAlsoWhileTheHoldersCommitIsInDoubt) {
  for (const Direction lost : {to_client, to_server}) {
    a.read(p);  // The last round's claim has left its check.
    a.write({p}, "before");
    const Claim claim = a.db.claim(p);
    write_unanswered(lost, "after");
    pass(10s);
    const std::string right = b.read(p);
    b.write({p}, right == "after" ? "before" : "after");
    a.read(p);
    b.write({p}, right);
    EXPECT_THROW(a.write({p}, "draft"), ClaimLost);
  }
}

TEST_F(LostClaim, AB2TakesNoOldViewOrOwnCommitForAnothersEdit) {
  std::vector<std::pair<View, std::string>> old;
  const auto keep_view = [&](const std::string& text) {
    std::ignore = old.emplace_back(c.db.begin_view(), text).first.share();
  };
  const auto read_old_views = [&] {
    for (auto& [view, text] : old) {
      EXPECT_EQ(a.db.view([&](View& joined) { return get(joined, p); }, view.share()), text);
    }
  };
  keep_view("0");
  b.write({p}, "B");
  const Claim claim = a.db.claim(p);
  b.write({p2}, "1");
  keep_view("B");
  a.write({p}, "1");
  b.write({p2}, "2");
  keep_view("1");
  write_unanswered(to_client, "2");
  EXPECT_EQ(a.read(p), "2");
  read_old_views();
  a.write({p}, "3");
  read_old_views();
  a.write({p}, "4");
}

TEST_F(LostClaim, W3IsNotHeldOnceAnotherHasClaimedOrWritten) {
  const std::array<Action, 2> losses{[&] { a.reset(to_server); },
                                     [&] {
                                       a.isolate();
                                       restart_server();
                                     }};
  for (const Action& lose : losses) {
    for (const bool claims : {true, false}) {
      const Claim claim = a.db.claim(p);
      ASSERT_TRUE(claim.held());
      lose();
      pass(moment);
      Actor rival(world, "rival");
      const Claim second = claims ? rival.db.claim(p) : Claim();
      if (!claims) rival.increment(p);
      EXPECT_FALSE(claim.held());
      a.rejoin();
    }
  }
}

TEST_F(LostClaim, W3IsStillHeldAfterAnIdleHourAndAsksOnlyWhenUnsure) {
  const Claim claim = a.db.claim(p);
  pass(1h);
  EXPECT_TRUE(claim.held());
  EXPECT_EQ(timed([&] { EXPECT_TRUE(claim.held()); }), 0s);
}

TEST_F(LostClaim, W3IsHeldOnALinkSlowerThanTheReadLease) {
  const Claim claim = a.db.claim(p);
  a.station.route.least_delay = a.station.route.most_delay = 2 * lease;
  pass(10s);
  EXPECT_TRUE(claim.held());
}

TEST_F(LostClaim, IsHeldAfterNearly8SecondsOfSilenceFromTheServer) {
  const Claim claim = a.db.claim(p);
  a.write({p}, "A");
  a.hold(to_client);
  pass(7800ms);
  a.rejoin();
  pass(1s);
  EXPECT_TRUE(claim.held());
  EXPECT_EQ(a.db.counters().sessions, 1U);
}

TEST_F(LostClaim, W3StaysLostOnceItHasBeenCalledSo) {
  auto [station, hasty, claim] = claim_p_with_timeout(1s);
  station.route.hold(to_client);
  pass(2 * lease);
  EXPECT_FALSE(claim.held());
  station.route.release(to_client);
  pass(moment);
  EXPECT_FALSE(claim.held());
  EXPECT_EQ(hasty.counters().sessions, 1U);
  b.write({p}, "B");
  EXPECT_THROW(hasty.update([&](Transaction& txn) { set(txn, p, "A"); }), ClaimLost);
}

TEST_F(LostClaim, F5IsKeptWhileItsQuestionQueuesBehindOtherWork) {
  auto [station, hasty, claim] = claim_p_with_timeout(1s);
  pass(2 * lease);
  station.route.hold(to_client);
  for (int ahead = 0; ahead < 6; ++ahead) a.start([&] { return hasty.status_json(); });
  auto held = a.start([&] { return claim.held(); });
  while (!held.done_within(400ms)) station.route.pass(to_client, 1);
  EXPECT_TRUE(held.get());
  station.route.release(to_client);
  pass(1s);
  EXPECT_THROW(b.write({p}, "B"), Claimed);
}

TEST_F(LostClaim, AK2IsNotHeldOnTheWordOfAnOldAnswer) {
  auto [station, hasty, claim] = claim_p_with_timeout(1s);
  pass(2 * lease);
  station.route.hold(to_client);
  station.trickling[to_client] = true;
  auto held = a.start([&] { return claim.held(); });
  pass(moment);
  station.route.connection()->sever(to_server, true);
  const Claim others = b.db.claim(p);
  ASSERT_FALSE(held.done_within(5s));
  station.trickling[to_client] = false;
  while (!held.done_within(moment)) station.route.pass(to_client, 1);
  EXPECT_FALSE(held.get());
  EXPECT_TRUE(others.held());
}

TEST_F(LostClaim, AP3IsGivenUpIfEveryAnswerIsOldUntilTheTimeout) {
  constexpr Duration timeout = 10s;
  auto [station, busy, claim] = claim_p_with_timeout(timeout);
  const auto take_each_way = [&](Duration delay) {
    station.route.least_delay = station.route.most_delay = delay;
    pass(10s);
  };
  take_each_way(1s);
  take_each_way(3s);
  auto held = a.start([&] { return claim.held(); });
  EXPECT_TRUE(held.done_within(timeout + 5s));
  take_each_way(1ms);
  EXPECT_FALSE(held.get());
  EXPECT_FALSE(claim.held());
  EXPECT_EQ(busy.counters().sessions, 1U);
  b.write({p}, "B");
  EXPECT_THROW(busy.update([&](Transaction& txn) { set(txn, p, "A"); }), ClaimLost);
  EXPECT_EQ(truth(p), "B");
}

TEST_F(LostClaim, E43DoesNotStopItsOwnHolder) {
  const Claim claim = a.db.claim(p);
  const Claim others = b.db.claim(q);
  lose_session(a);
  a.write({p}, "1");
  EXPECT_TRUE(a.db.claim(p).held());
  EXPECT_THROW(a.write({q}, "1"), Claimed);
}

TEST_F(LostClaim, E13AClaimAndAnEraseNeverBothSucceed) {
  a.station.route.least_delay = a.station.route.most_delay = 25ms;
  for (Duration delay = 0ms; delay < 150ms; delay += 10ms) {
    const ObjectId id = b.db.update([&](Transaction& txn) { return txn.create(file, {}); });
    auto claiming = a.start([&] {
      try {
        return a.db.claim(id);
      } catch (const NotFound&) {
        return Claim();
      }
    });
    pass(delay);
    bool erased = true;
    try {
      b.db.update([&](Transaction& txn) { txn.erase(id); });
    } catch (const Claimed&) {
      erased = false;
    }
    EXPECT_NE(claiming.get().held(), erased) << delay.count();
  }
}

TEST_F(LostClaim, SeveralThatTogetherPassAWatchsLimitAreCheckedInAFewRoundTrips) {
  Database db = world.connect(world.add_workstation("large"), {.timeout = 1000s});
  std::vector<ObjectId> parts(limits::watched + 2000);
  std::vector<ObjectId> neighbours(parts.size());
  db.update([&](Transaction& txn) {
    for (std::size_t i = 0; i < parts.size(); ++i) {
      parts[i] = txn.create(file, {});
      neighbours[i] = txn.create(file, {});
    }
  });
  const auto write_all = [](Database& writer, const std::vector<ObjectId>& ids, std::size_t step) {
    writer.update([&](Transaction& txn) {
      txn.prefetch(ids);
      for (std::size_t i = 0; i < ids.size(); i += step) set(txn, ids[i], "edited");
    });
  };
  const Claim first = db.claim(std::span(parts).first(parts.size() / 2));
  restart_server();
  const Claim second = db.claim(std::span(parts).last(parts.size() / 2));
  restart_server();
  write_all(b.db, neighbours, 50);
  const std::uint64_t before = db.counters().round_trips;
  write_all(db, parts, 1);
  EXPECT_LT(db.counters().round_trips - before, 100);
  b.write({parts.back()}, "B");
  EXPECT_THAT([&] { write_all(db, parts, 1); },
              testing::Throws<ClaimLost>(testing::Property(&ClaimLost::object, parts.back())));
}

}  // namespace
}  // namespace strake::sim
