#include "serving/disk_access.hpp"

#include <exception>
#include <utility>

#include "core/host/host_services.hpp"

namespace strake::serving {
namespace {

// Far less than any client waits for a reply. It asks again for what it still wants.
constexpr Duration time_for_extras = std::chrono::milliseconds(500);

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

bool DiskAccess::has_time_for_extras() const { return host_.now() - began_ < time_for_extras; }

}  // namespace strake::serving
