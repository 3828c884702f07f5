#pragma once
#include <stdexcept>
#include <string>
#include <utility>

#include <strake/ids.hpp>

namespace strake {

// The base of everything that Strake throws. The message says what to do next.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
  // Whether nothing took effect and running the same transaction again may succeed.
  [[nodiscard]] virtual bool retryable() const noexcept { return false; }
};

// The transaction lost to another and has aborted. Database::view and update rerun it.
class Conflict : public Error {
 public:
  Conflict(const std::string& message, ObjectId object) : Error(message), object_(object) {}
  [[nodiscard]] bool retryable() const noexcept override { return true; }
  // What the two contended for; zero if that was a whole file, a name or a key.
  [[nodiscard]] ObjectId object() const noexcept { return object_; }

 private:
  ObjectId object_;
};

// The object, name or file does not exist. The transaction carries on.
class NotFound : public Error {
 public:
  NotFound(const std::string& message, ObjectId object) : Error(message), object_(object) {}
  [[nodiscard]] ObjectId object() const noexcept { return object_; }

 private:
  ObjectId object_;
};

// Another connection has claimed an object that this one wanted to write, claim or check out, or
// another account has checked it out.
class Claimed : public Error {
 public:
  Claimed(const std::string& message, ObjectId object, std::string holder)
      : Error(message), object_(object), holder_(std::move(holder)) {}
  [[nodiscard]] ObjectId object() const noexcept { return object_; }
  // The holder's account and label.
  [[nodiscard]] const std::string& holder() const noexcept { return holder_; }

 private:
  ObjectId object_;
  std::string holder_;
};

// A Claim on `object()` was lost, and someone else has changed the object. Or a check-out was
// broken, or one that the transaction required has ended. Nothing was committed.
class ClaimLost : public Error {
 public:
  ClaimLost(const std::string& message, ObjectId object) : Error(message), object_(object) {}
  [[nodiscard]] ObjectId object() const noexcept { return object_; }

 private:
  ObjectId object_;
};

// The server is out of reach or overloaded. The transaction certainly did not commit.
class Unavailable : public Error {
 public:
  using Error::Error;
  [[nodiscard]] bool retryable() const noexcept override { return true; }
};

// A commit was sent but not answered. Ask Database::outcome(id()) before running it again.
class OutcomeUnknown : public Error {
 public:
  OutcomeUnknown(const std::string& message, TransactionId id) : Error(message), id_(id) {}
  [[nodiscard]] TransactionId id() const noexcept { return id_; }

 private:
  TransactionId id_;
};

// The server no longer keeps the state that a view was reading.
class SnapshotExpired : public Error {
 public:
  using Error::Error;
  [[nodiscard]] bool retryable() const noexcept override { return true; }
};

// The name is taken. The transaction carries on.
class AlreadyExists : public Error {
 public:
  using Error::Error;
};

// An object, name or transaction is larger than docs/limits.md allows.
class LimitExceeded : public Error {
 public:
  using Error::Error;
};

// The server's disk has no room for the commit. Reads still work.
class StorageFull : public Error {
 public:
  using Error::Error;
  [[nodiscard]] bool retryable() const noexcept override { return true; }
};

// Stored data failed its checksum.
class Corrupt : public Error {
 public:
  using Error::Error;
};

// The server or the account was not accepted, or the account lacks the right.
class Denied : public Error {
 public:
  using Error::Error;
};

// The transaction id, token or upload belongs to a history that this server does not have. Or the
// server has gone back to one that this connection had left, and the connection is of no more use.
class HistoryDiscarded : public Error {
 public:
  using Error::Error;
};

// The program broke a rule of the interface.
class Misuse : public Error {
 public:
  using Error::Error;
};

}  // namespace strake
