#include "protocol/release.hpp"

namespace strake::protocol {

Release Release::own() { return {STRAKE_VERSION, minor_version}; }

}  // namespace strake::protocol
