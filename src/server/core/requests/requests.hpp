#pragma once
#include "core/dispatch.hpp"

// The table of requests: one overload of answer() for each kind, under the file that defines it.
// Each replies at once or arranges a later reply, may move from its request, and throws Violation.
namespace strake::core {

inline void answer(const Exchange& /*exchange*/, std::monostate /*nothing*/) {}
inline void answer(const Exchange& /*exchange*/, protocol::Goodbye /*goodbye*/) {}

// reads.cpp
void answer(const Exchange& exchange, protocol::Fetch& fetch);
void answer(const Exchange& exchange, const protocol::ListPages& list);

// allocation.cpp
void answer(const Exchange& exchange, const protocol::TakePages& take);
void answer(const Exchange& exchange, protocol::TakeSerials take);

// commits.cpp
void answer(const Exchange& exchange, protocol::Enclose& enclose);
void answer(const Exchange& exchange, protocol::CommitPart& leading);
// `last_reads` are those that the same message disclosed.
void answer(const Exchange& exchange, protocol::Commit& commit,
            std::span<protocol::PageObjects> last_reads, const Weigh& weigh);

// outcomes.cpp
void answer(const Exchange& exchange, const protocol::AskOutcome& ask);

// claims.cpp
void answer(const Exchange& exchange, protocol::TakeClaim& take);
void answer(const Exchange& exchange, protocol::ListCheckOuts wanted);

// watches.cpp
void answer(const Exchange& exchange, protocol::TakeWatch& take);

// trail.cpp
void answer(const Exchange& exchange, protocol::ListCommits& list);
void answer(const Exchange& exchange, const protocol::ListChanges& list);

// sessions.cpp
void answer(const Exchange& exchange, protocol::Ping ping);
void answer(const Exchange& exchange, protocol::Identify identify);
void answer(const Exchange& exchange, const protocol::JoinSnapshot& join);
void answer(const Exchange& exchange, protocol::AskStatus ask);
void answer(const Exchange& exchange, protocol::End end);

// backups.cpp
void answer(const Exchange& exchange, protocol::AskInventory ask);
void answer(const Exchange& exchange, protocol::NoteBackup note);
void answer(const Exchange& exchange, protocol::BackupFinished backup);

// damage.cpp
void answer(const Exchange& exchange, const protocol::CheckChunks& chunks);
void answer(const Exchange& exchange, protocol::AskAside ask);

// rights.cpp
void answer(const Exchange& exchange, const protocol::RightsRequest& request);

// sizes.cpp
void answer(const Exchange& exchange, protocol::AskSizes ask);

// unknown.cpp
void answer(const Exchange& exchange, const protocol::UnknownRequest& unknown);

// revisions.cpp
void answer(const Exchange& exchange, const protocol::RevisionRequest& request);
// Tries to commit the drop of a revision that has expired, if any has. Gives the session that it
// opened for that, which the caller must end.
[[nodiscard]] Session* drop_expired_revision(Parts& core, Time now);

}  // namespace strake::core
