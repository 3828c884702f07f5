// A tool that starts again with its cache on disk, 30 ms away on a link of 50 Mbit/s.
#include <filesystem>

#include <fmt/format.h>

#include "bench/paths/far.hpp"

namespace strake::bench {
namespace {

constexpr std::size_t model_bytes = 100'000'000;
constexpr std::size_t small_memory = 8 << 20;

// A folder of its own under TMPDIR.
class ScratchFolder {
 public:
  ScratchFolder() {
    std::string name = std::filesystem::temp_directory_path() / "strake-bench-XXXXXX";
    if (mkdtemp(name.data()) == nullptr)
      throw std::system_error(errno, std::generic_category(), name);
    path_ = name;
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

// One chain through a file, in no order. Each object begins with the id of the next.
class Chain {
 public:
  explicit Chain(Lab& lab)
      : lab_(lab),
        file_(lab.new_file()),
        ids_(lab.fill(file_, lab.sized(model_bytes / object_size), object_size)) {
    for (std::size_t i = 0; i < ids_.size(); ++i) {
      std::swap(ids_[i], ids_[lab.random().between(i, ids_.size() - 1)]);
    }
    rewrite(ids_.size());
  }

  [[nodiscard]] std::size_t size() const { return ids_.size(); }

  // The first few of the chain, which lie anywhere in the file.
  void rewrite(std::size_t count) {
    constexpr std::size_t per_commit = 100'000;
    for (std::size_t first = 0; first < count; first += per_commit) {
      lab_.database().update([&](Transaction& update) {
        const auto some = std::span(ids_).subspan(first, std::min(per_commit, count - first));
        update.prefetch(some);
        for (const ObjectId& id : some) {
          auto bytes = lab_.noise(object_size);
          store(bytes.data(), &id == &ids_.back() ? ObjectId{} : *(&id + 1));
          update.write(id, bytes);
        }
      });
    }
  }

  std::size_t scan(View& view) const { return count_of(view.scan(file_)); }

  std::size_t follow(View& view) const {
    std::size_t links = 0;
    for (ObjectId id = ids_.front(); id != ObjectId{}; ++links) {
      id = load<ObjectId>(view.read(id).data());
    }
    return links;
  }

  std::size_t prefetch(View& view) const {
    view.prefetch(ids_);
    return follow(view);
  }

 private:
  Lab& lab_;
  FileId file_;
  std::vector<ObjectId> ids_;
};

struct Opening {
  const char* name;
  std::size_t (Chain::*read)(View&) const;
};
constexpr std::array openings{Opening{"scan", &Chain::scan}, Opening{"prefetch", &Chain::prefetch},
                              Opening{"follow", &Chain::follow}};

}  // namespace

// The time runs from before it connects.
void time_restarted_tool(Lab& lab) {
  Chain chain(lab);
  const ScratchFolder folder;
  const FarSite site(lab, FarSite::slow_link);
  lab.connect({.cache_folder = folder.path()}).view([&](View& view) { return chain.scan(view); });

  const auto start = [&](const Opening& opening, std::size_t memory,
                         std::string_view circumstance) {
    const auto began = Clock::now();
    Database tool = site.connect({.cache_bytes = memory, .cache_folder = folder.path()});
    expect(tool.view([&](View& view) { return (chain.*opening.read)(view); }), chain.size(),
           "objects");
    const double seconds = seconds_in(Clock::now() - began);
    const Counters counters = tool.counters();
    const auto objects = static_cast<double>(chain.size());
    lab.report({fmt::format("restart and {}{}", opening.name, circumstance),
                "object",
                1,
                objects,
                seconds,
                {{"round_trips", counters.round_trips},
                 {"share_of_its_bytes",
                  static_cast<double>(counters.bytes_received) / (objects * object_size)}}});
  };
  for (const Opening& opening : openings) {
    start(opening, Options{}.cache_bytes, "");
    start(opening, small_memory, ", 8 MiB of memory");
    chain.rewrite(chain.size() / 1000);  // That changes about one page in 30.
    start(opening, Options{}.cache_bytes, ", after changes");
  }
}

}  // namespace strake::bench
