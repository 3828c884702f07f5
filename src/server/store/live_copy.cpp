#include "store/live_copy.hpp"

namespace strake::storage {

LiveCopy::LiveCopy(Disk& disk, const Slabs& slabs, const Segments& segments,
                   const Pipeline& pipeline, Checkpoints& checkpoints, std::uint64_t piece_bytes)
    : disk_(disk),
      slabs_(slabs),
      segments_(segments),
      pipeline_(pipeline),
      checkpoints_(checkpoints),
      piece_bytes_(round_up(piece_bytes)) {}

StorePiece LiveCopy::next() {
  for (;;) {
    if (ending_ && checkpoints_.root().checkpoints != ending_->root.checkpoints) {
      ending_.reset();
      stretches_.clear();
    }
    if (!stretches_.empty()) {
      if (auto piece = read_piece()) return std::move(*piece);
    } else if (ending_) {
      pause_.reset();
      return {.file = root_name, .bytes = encode(*ending_)};
    } else {
      plan_round();
    }
  }
}

void LiveCopy::plan_round() {
  const std::size_t slabs = plan_slabs();
  const auto before = std::exchange(slabs_in_round_, slabs);
  if (slabs == 0 || (before && slabs > *before / 4 * 3)) plan_last_round();
}

std::size_t LiveCopy::plan_slabs() {
  const std::uint64_t size = slabs_.slab_bytes();
  const std::vector<Slabs::Written> in_use = slabs_.written();
  const std::uint64_t file_size = in_use.empty() ? 0 : (in_use.back().slab + 1) * size;
  stretches_ = {{PageFile::name, file_size}};
  for (const Slabs::Written& slab : in_use) {
    const auto copied = copied_.find(slab.slab);
    if (copied != copied_.end() && copied->second == slab.last_write) continue;
    stretches_.push_back(
        {PageFile::name, file_size, slab.slab * size, (slab.slab + 1) * size, slab});
  }
  return stretches_.size() - 1;
}

void LiveCopy::plan_last_round() {
  pause_ = checkpoints_.pause();
  const Root root = checkpoints_.root();
  plan_slabs();  // After the root is read, so that it covers every image that this names.
  ending_ = {root, pipeline_.progress().durable};

  for (const std::string& name : disk_.list(state_folder)) {
    if (name == root_name || name == LogEndFile::name || name.ends_with("/lost+found")) continue;
    if (const auto file = disk_.open(name)) {
      const std::uint64_t size = round_up(file->size());
      stretches_.push_back({name, size, 0, size});
    }
  }
  // A log has a segment past the one that it ends in.
  const std::uint64_t size = segments_.size();
  const std::uint64_t from = root.replay.resume.address;
  const std::uint64_t to = ending_->durable.address;
  for (std::uint64_t begin = from / size * size; begin <= to + size; begin += size) {
    stretches_.push_back(
        {segments_.name(begin), size, excess(from, begin), std::min(excess(to, begin), size)});
  }
}

// Nothing if the file has gone. Either no checkpoint named it, or there has been a next one.
std::optional<StorePiece> LiveCopy::read_piece() {
  Stretch& stretch = stretches_.front();
  StorePiece piece{stretch.file, stretch.file_size, stretch.from};
  const std::uint64_t size = std::min(stretch.to - stretch.from, piece_bytes_);
  if (size > 0) {
    const auto file = disk_.open(stretch.file);
    if (!file) {
      stretches_.pop_front();
      return std::nullopt;
    }
    const auto memory = std::make_shared<Blocks>();
    piece.bytes = Buffer(memory, memory->read(*file, stretch.from, size));
  }
  stretch.from += size;
  if (stretch.from == stretch.to) {
    if (stretch.slab) copied_[stretch.slab->slab] = stretch.slab->last_write;
    stretches_.pop_front();
  }
  return piece;
}

}  // namespace strake::storage
