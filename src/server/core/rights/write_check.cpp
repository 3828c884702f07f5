#include "core/rights/write_check.hpp"

#include <strake/errors.hpp>

#include "base/codec.hpp"
#include "core/rights/commit_redo.hpp"
#include "model/bucket.hpp"
#include "model/redo_record.hpp"

namespace strake::core {
namespace {

using protocol::Cause;
using protocol::Failure;

bool only_adds(const PageRedo& redo) {
  return redo.adds && !redo.clears && added_to_by(redo).contains(redo.objects);
}

std::optional<Failure> denial_of_page(const Rights& rights, const PageRedo& redo,
                                      Resource resource) {
  if (rights.allow(Right::write, resource)) return std::nullopt;
  const Right needed = only_adds(redo) ? Right::add : Right::write;
  if (rights.allow(needed, resource)) return std::nullopt;
  return rights.denial(needed, resource);
}

// Other accounts' clients sweep the records that this tree lists.
bool lists_only_uploads(const Page& written, const CommitRedo& commit) {
  for (const Object& bucket : written.objects()) {
    for (Bytes rest = bucket.bytes; !rest.empty();) {
      const tree::Key key = tree::take<tree::Value>(rest).second;
      if (key.size() != sizeof(ObjectId)) return false;
      const auto record = load<ObjectId>(bytes_of(key).data());
      const Owner::Kind kind = commit.owner_of(page_of(record)).kind();
      if (serial_of(record) != record_serial || kind != Owner::Kind::upload) return false;
    }
  }
  return true;
}

// Other accounts' clients follow a node's links, and write the pages that they come to.
bool links_only_within(Resource tree, PageId id, const Page& written, const CommitRedo& commit) {
  const auto is_within = [&](PageId page) { return commit.resource_of(page) == tree; };
  if (const auto object = written.find(tree::branch_serial)) {
    const tree::Branch branch(object->bytes);
    if (branch.root() != (id == tree.id)) return false;
    for (std::size_t index = 0; index < branch.count(); ++index) {
      if (!is_within(branch.page(index))) return false;
    }
  }
  const auto header = written.find(tree::header_serial);
  const PageId donor = header ? tree::LeafHeader::parse(header->bytes).donor : 0;
  return donor == 0 || is_within(donor);
}

// The library writes a tree's objects whole, so the redo alone shows where they lead.
bool is_sound_node(Resource tree, const PageRedo& redo, const CommitRedo& commit) try {
  if (redo.patches || redo.clears) return false;
  for (Bytes rest = redo.records; !rest.empty();) {
    const RedoRecord record = RedoRecord::take(rest);
    // Any other kind would pass for a user's object.
    if (record.operation == RedoRecord::Operation::put && record.object.kind != Kind::internal) {
      return false;
    }
  }
  const bool only_keys = redo.objects.ranges().front().first >= tree::first_bucket_serial;
  if (only_keys && tree.id != uploads_root) return true;
  const Page written = apply_redo(Page(), {&redo.records, 1});
  if (tree.id == uploads_root) return only_keys && lists_only_uploads(written, commit);
  // A root's page also holds the index's id, and only dropping the index erases its branch.
  const bool keeps_root = redo.objects == ObjectSet(tree::branch_serial) && written.count() == 1;
  return (redo.page != tree.id || keeps_root) &&
         links_only_within(tree, redo.page, written, commit);
} catch (const Corrupt&) {
  return false;
}

std::optional<Failure> denial_of_orders(const Rights& rights, const CommitRedo& commit,
                                        UnnamedPages& unnamed) {
  for (const auto [page, owner] : commit.orders()) {
    if (rights.owners().owner_of(page).is_known()) {
      if (!rights.allow(Right::write, page)) return rights.denial(Right::write, page);
    } else if (boost::icl::contains(unnamed, page)) {
      unnamed.subtract(page);
    } else {
      return rights.denial(Right::write, page);
    }
    const Resource resource = commit.resource_of(page);
    if (resource.kind == Resource::Kind::tree && resource.id == page) {
      return rights.denial("create indexes");
    }
    if (!rights.allow(Right::write, resource)) return rights.denial(Right::write, resource);
  }
  return std::nullopt;
}

std::optional<Failure> denial_of_terms(const Rights& rights, const protocol::CheckOutTerms& terms) {
  if (!terms.dropped_files.empty()) return rights.denial("drop files, or bring them back");
  const auto* take = terms.change ? std::get_if<protocol::TakeCheckOut>(&*terms.change) : nullptr;
  if (take == nullptr) return std::nullopt;
  for (const FileId file : take->files) {
    if (!rights.allow(Right::write, file)) return rights.denial(Right::write, file);
  }
  for (const protocol::ObjectRun& run : take->objects) {
    const PageId page = page_of(run.first);
    if (!rights.allow(Right::write, page)) return rights.denial(Right::write, page);
  }
  return std::nullopt;
}

}  // namespace

std::optional<Failure> denial_of_part(const Rights& rights, const Redo& part,
                                      const UnnamedPages& unnamed) {
  for (const PageRedo& redo : part.pages()) {
    if (redo.page == owner_orders || boost::icl::contains(unnamed, redo.page)) continue;
    if (auto denied = denial_of_page(rights, redo, rights.owners().resource_of(redo.page))) {
      return denied;
    }
  }
  return std::nullopt;
}

std::optional<Failure> denial_of_commit(const Rights& rights, std::span<const Redo> leading_parts,
                                        const protocol::Commit& commit, UnnamedPages& unnamed) try {
  if (commit.revision) return rights.denial("make or drop revisions");
  if (commit.check_outs) {
    if (auto denied = denial_of_terms(rights, *commit.check_outs)) return denied;
  }
  const CommitRedo all(leading_parts, commit.last_part, rights.owners());
  if (auto denied = denial_of_orders(rights, all, unnamed)) return denied;
  return all.first_objection([&](const PageRedo& redo) -> std::optional<Failure> {
    const Resource resource = all.resource_of(redo.page);
    if (auto denied = denial_of_page(rights, redo, resource)) return denied;
    if (resource.kind != Resource::Kind::tree || is_sound_node(resource, redo, all)) {
      return std::nullopt;
    }
    return rights.denial("drop an index, or write a node that leads out of its tree");
  });
} catch (const Malformed& error) {
  return Failure{Cause::misuse, error.what()};
}

}  // namespace strake::core
