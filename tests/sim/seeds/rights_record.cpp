#include "sim/seeds/rights_record.hpp"

#include <algorithm>

#include "model/remnant.hpp"

namespace strake::sim {
namespace {

bool allows(const Grants& grants, const Grant& wanted) {
  return std::ranges::any_of(grants.held_by(wanted.who), [&](const Grant& held) {
    return held.resource == wanted.resource && includes(held.right, wanted.right);
  });
}

bool tells_anything(const protocol::PageReply& reply) {
  return reply.version != 0 || reply.size != 0 || Remnant::known_part(reply.content).count() > 0;
}

void add_pages_told_of(const protocol::Pages& reply, std::vector<PageId>& pages) {
  for (const auto* parts : {&reply.pages, &reply.upkeep, &reply.reached, &reply.followed}) {
    for (const protocol::PageReply& part : *parts) {
      if (tells_anything(part)) pages.push_back(part.page);
    }
  }
}

std::vector<PageId> pages_told_of(const protocol::ServerMessage& message) {
  std::vector<PageId> pages;
  pages.reserve(message.notices.changes.size());
  for (const protocol::Change& change : message.notices.changes) pages.push_back(change.page);
  for (const protocol::PageObjects& recall : message.notices.recalled) pages.push_back(recall.page);
  for (const protocol::Touch& touch : message.notices.touches)
    pages.push_back(page_of(touch.first));
  for (const protocol::Answer& answer : message.answers) {
    if (const auto* fetched = std::get_if<protocol::Pages>(&answer.reply)) {
      add_pages_told_of(*fetched, pages);
    } else if (const auto* list = std::get_if<protocol::PageList>(&answer.reply)) {
      for (const PageRun run : list->runs) pages.push_back(run.first);
    } else if (const auto* compared = std::get_if<protocol::Differences>(&answer.reply)) {
      for (const Difference& change : compared->objects) pages.push_back(page_of(change.object));
    }
  }
  return pages;
}

}  // namespace

void RightsRecord::on_asked(const GrantChange& change) {
  spans_.push_back({settled_});
  spans_.back().grants.apply(change);
}

void RightsRecord::on_returned(Duration now) {
  spans_.end()[-2].until = now;
  settled_ = spans_.back().grants;
}

std::span<const RightsRecord::Span> RightsRecord::spans_since(Duration since) const {
  return {std::ranges::lower_bound(spans_, since, {}, &Span::until), spans_.end()};
}

bool RightsRecord::possibly(const Grant& right, Duration since) const {
  return std::ranges::any_of(spans_since(since),
                             [&](const Span& span) { return allows(span.grants, right); });
}

bool RightsRecord::surely(const Grant& right, Duration since) const {
  return std::ranges::all_of(spans_since(since),
                             [&](const Span& span) { return allows(span.grants, right); });
}

std::optional<PageId> RightsRecord::forbidden_page_in(const protocol::ServerMessage& message,
                                                      const storage::PageOwners& owners,
                                                      const std::string& account,
                                                      Duration since) const {
  using enum Resource::Kind;
  for (const PageId page : pages_told_of(message)) {
    const Resource resource = owners.resource_of(page);
    const bool needs_grant =
        resource.kind == file || (resource.kind == tree && resource.id >= system_pages);
    if (needs_grant && !possibly({account, resource, Right::read}, since)) return page;
  }
  return std::nullopt;
}

}  // namespace strake::sim
