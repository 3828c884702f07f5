#include "base/forks.hpp"

namespace strake {

// Windows never forks.
void on_fork(void (* /*before*/)(), void (* /*in_parent*/)(), void (* /*in_child*/)()) {}

}  // namespace strake
