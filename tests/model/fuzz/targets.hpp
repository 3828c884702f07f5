#pragma once
#include <strake/ids.hpp>

// Each feeds any bytes to a decoder, uses what it accepts, and says whether it did accept. Each
// aborts if the decoder breaks a promise.
namespace strake::fuzz {

bool wire(Bytes input);
bool page(Bytes input);
bool redo(Bytes input);

}  // namespace strake::fuzz
