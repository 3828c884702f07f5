#include "cluster/copy_sender.hpp"

namespace strake::cluster {
namespace {

constexpr std::uint64_t most_sent_at_once = 128 * limits::kib;  // Large reads, but an even flow.
// A copy that is held back fails, so that another sender gets a turn. Each try reads a whole store.
constexpr Duration least_hold = 10s;
constexpr int holds_per_check = 4;

}  // namespace

CopySender::CopySender(Parts& parts, Store& store, const PageRepairer& repairer, Name to,
                       std::uint64_t request, std::function<void(LogPoint)> on_damage, Time now)
    : parts_(parts),
      repairer_(repairer),
      to_(std::move(to)),
      request_(request),
      sending_(parts.draw_id()),
      on_damage_(std::move(on_damage)),
      source_(store.replica().begin_copy(parts.settings.piece_bytes)),
      heard_(now) {}

void CopySender::on_wanted(const CopyWanted& wanted, Time now) {
  heard_ = now;
  for (; written_ < wanted.written && !unwritten_.empty(); ++written_) {
    unwritten_bytes_ -= unwritten_.front().bytes.size();
    unwritten_.pop_front();
  }
  next_ = std::max(wanted.missed ? std::min(wanted.received, next_) : next_, written_);
  pump(now);
}

void CopySender::pump(Time now) {
  if (!source_) return;
  if (held_until_ && would_spread_damage(now)) {
    if (now >= *held_until_) source_.reset();
    return;
  }
  held_until_.reset();
  for (; next_ < written_ + unwritten_.size() && parts_.pace.allowance(now) > 0; ++next_) {
    const StorePiece& piece = unwritten_[next_ - written_];
    parts_.pace.on_sent(piece.bytes.size(), now);
    send(next_, piece);
  }
  if (reading_ || read_all_ || unwritten_bytes_ >= parts_.settings.window_bytes) return;
  reading_ = true;
  parts_.jobs.run(
      owner_, [source = source_, checked = checked_] { return read(*source, checked); },
      std::bind_front(&CopySender::on_read, this));
}

CopySender::Read CopySender::read(CopySource& source, bool checked) {
  try {
    return checked ? Read{true, source.next()} : Read{source.check_some()};
  } catch (const DamagedLog& error) {
    return {.failure = error.what(), .damage = error.point()};
  } catch (const Error& error) {
    return {.failure = error.what()};
  }
}

void CopySender::on_read(Read read, Time now) {
  reading_ = false;
  const bool just_checked = !std::exchange(checked_, read.checked) && checked_;
  if (just_checked && might_destroy_a_page(now)) {
    read.failure =
        "it has not said whether it can read a page that is set aside; see `strake lost`";
  } else if (just_checked && would_spread_damage(now)) {
    held_until_ = now + std::max<Duration>(least_hold, holds_per_check * (now - began_));
    parts_.host.note("a copy of the database for " + to_ +
                     " waits, since no member has mended a damaged page; see `strake lost`");
  }
  if (!read.failure.empty()) {
    parts_.host.note("cannot send " + to_ + " a copy of the database: " + read.failure);
    source_.reset();
  }
  if (read.damage) on_damage_(*read.damage);
  if (read.piece) take(std::move(*read.piece));
  pump(now);
}

// Only a cluster that serves can give a page up, so one that waits for this copy must have it.
bool CopySender::would_spread_damage(Time now) const {
  if (source_->pages_are_sound()) return false;
  const bool has_none =
      parts_.peers[to_].report.role == Role::empty || repairer_.has_asked_in_vain(to_);
  // Giving up the page of a revision would take its sound ones too.
  if (has_none && repairer_.present_is_sound()) return false;
  return others_can_serve(now) || !has_none;
}

// The copy replaces its receiver's files, which may have the last sound image of such a page.
bool CopySender::might_destroy_a_page(Time now) const {
  return has_open_store(parts_.peers[to_].report.role) &&
         !repairer_.lacks_all(to_, source_->unsettled_aside()) && others_can_serve(now);
}

bool CopySender::others_can_serve(Time now) const {
  const auto is_third = [&](const Report& it) {
    return it.membership.name != to_ && it.trusted && it.in_sync && !it.disk_is_out();
  };
  return parts_.alone() || !parts_.others(now, is_third).empty();
}

void CopySender::take(StorePiece piece) {
  read_all_ = piece.is_last();
  unwritten_bytes_ += piece.bytes.size();
  while (!read_all_ && piece.bytes.size() > most_sent_at_once) {
    unwritten_.emplace_back(piece).bytes = piece.bytes.part(0, most_sent_at_once);
    piece.offset += most_sent_at_once;
    piece.bytes = piece.bytes.part(most_sent_at_once, piece.bytes.size() - most_sent_at_once);
  }
  unwritten_.push_back(std::move(piece));
}

void CopySender::send(std::uint64_t number, std::optional<StorePiece> piece) {
  parts_.host.send(to_, Copy{request_, source_ ? sending_ : 0, number, std::move(piece)});
}

bool CopySender::over(Time now) const {
  return (read_all_ && unwritten_.empty()) || now >= heard_ + parts_.settings.copy_silence;
}

}  // namespace strake::cluster
