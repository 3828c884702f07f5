#pragma once

// Annotations that say which lock guards what. Clang's thread-safety analysis checks them in
// scripts/lint. Other compilers ignore them.
#ifdef __clang__
#define STRAKE_THREAD_SAFETY(attribute) __attribute__((attribute))
#else
#define STRAKE_THREAD_SAFETY(attribute)
#endif

// On a field: it is read and written only with the lock held.
#define STRAKE_GUARDED_BY(lock) STRAKE_THREAD_SAFETY(guarded_by(lock))
// On a function or a lambda: its caller holds the lock.
#define STRAKE_REQUIRES(lock) STRAKE_THREAD_SAFETY(requires_capability(lock))
// On a short function that the analysis cannot follow. Its comment says why it is safe.
#define STRAKE_UNCHECKED STRAKE_THREAD_SAFETY(no_thread_safety_analysis)
