#pragma once
#include "core/exchange.hpp"

// Carries out the requests about check-outs. They throw Violation.
//
// A change takes effect at once, and enters the log ahead of every commit that it lets in. It is
// answered once it is durable, and once the commits that it came too late to keep out are visible.
namespace strake::core {

// Answers for a claim or a check-out that has been taken. Claimants from before a restart stop
// trusting their claims first, and writers that are in the log finish.
void grant_when_clear(const Exchange& exchange);

void change_check_outs(const Exchange& exchange, protocol::ChangeCheckOuts request);
void list_check_outs(const Exchange& exchange);
// Erasing a file's objects is a write like any other. This guards one that has none.
void drop_file(const Exchange& exchange, protocol::DropFile request);

}  // namespace strake::core
