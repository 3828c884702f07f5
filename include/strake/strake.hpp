#pragma once

// The Strake client library. Start at Database.
#include <strake/check_out.hpp>
#include <strake/claim.hpp>
#include <strake/database.hpp>
#include <strake/errors.hpp>
#include <strake/ids.hpp>
#include <strake/index.hpp>
#include <strake/limits.hpp>
#include <strake/revision.hpp>
#include <strake/scan.hpp>
#include <strake/text.hpp>
#include <strake/trail.hpp>
#include <strake/transaction.hpp>
#include <strake/upload.hpp>
#include <strake/view.hpp>
#include <strake/waits.hpp>
#include <strake/watch.hpp>
