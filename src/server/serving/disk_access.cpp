#include "serving/disk_access.hpp"

#include <exception>
#include <utility>

#include "core/host_services.hpp"
#include "model/limits.hpp"

namespace strake::serving {
namespace {

// Far less than any client waits for a reply. It asks again for what it still wants.
constexpr Duration time_for_extras = std::chrono::milliseconds(500);
// As much as a fetch may name. So wide hints cannot keep a seek or a chain from its pages.
constexpr std::size_t always_afforded = limits::pages_per_fetch * limits::page;

}  // namespace

void report_failed_read(core::HostServices* host_services, const Error& error) {
  if (host_services == nullptr) return;
  const bool corrupt = dynamic_cast<const Corrupt*>(&error) != nullptr;
  corrupt ? host_services->on_damage(error.what()) : host_services->on_read(error.what());
}

void DiskAccess::wait_for(const std::function<void()>& read, std::span<const PageId> pages) {
  std::exception_ptr failure;
  const auto attempt = [&] {
    try {
      read();
      if (host_services_ != nullptr) host_services_->on_read(std::nullopt);
    } catch (const SnapshotExpired&) {
      failure = std::current_exception();
    } catch (const Error& error) {
      report_failed_read(host_services_, error);
      failure = std::current_exception();
    }
  };
  turn_(attempt, pages);
  if (failure) std::rethrow_exception(failure);
}

bool DiskAccess::affords_extras(std::size_t kept) {
  const std::size_t all = room_.taken += kept - std::exchange(taken_, kept);
  return kept <= always_afforded ||
         (all <= room_.capacity && host_.now() - began_ < time_for_extras);
}

}  // namespace strake::serving
