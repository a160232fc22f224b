#pragma once

#include <cxxabi.h>
#include <pybind11/pybind11.h>
#include <unistd.h>

#include <atomic>
#include <thread>
#include <utility>

namespace hulmesh::python {

// Releases the GIL, which the thread holds, for its scope.
//
// At the exit of the interpreter, a daemon thread never leaves the scope. It would find its client
// closed and print an exception; or Python would end it with pthread_exit, whose stack unwinding
// aborts the process in a destructor.
class GilRelease {
 public:
  GilRelease() : state_(PyEval_SaveThread()) {
    if (is_client_thread) return;
    ++blocked_thread_count;
    ++own_blocked_count;
  }
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease() {
    if (!is_client_thread) {
      --blocked_thread_count;
      --own_blocked_count;
      const std::thread::id thread = exiting_thread;
      if (thread != std::thread::id() && thread != std::this_thread::get_id()) SuspendThread();
    }
    try {
      PyEval_RestoreThread(state_);
    } catch (const abi::__forced_unwind&) {
      SuspendThread();
    }
  }

  // Returns whether a daemon thread is in a call.
  static bool BeginExit() {
    exiting_thread = std::this_thread::get_id();
    return blocked_thread_count > 0;
  }

  // Exempts a thread for which the exit waits, such as one of the C++ client. Returns the previous
  // value.
  static bool SetClientThread(bool value) { return std::exchange(is_client_thread, value); }

  // A forked child has only the calling thread.
  static void HandleFork() { blocked_thread_count = own_blocked_count; }

 private:
  [[noreturn]] static void SuspendThread() {
    while (true) pause();
  }

  static inline std::atomic<std::thread::id> exiting_thread;
  static inline std::atomic<int> blocked_thread_count;
  static inline thread_local int own_blocked_count = 0;
  static inline thread_local bool is_client_thread = false;

  PyThreadState* state_;
};

template <typename Function>
auto CallWithoutGil(Function function) {
  const GilRelease release;
  return function();
}

using ReleaseGil = pybind11::call_guard<GilRelease>;

// Calls `wait` and destroys the value, without the GIL, which the client's threads may need. If a
// signal handler raises in `wait`, calls `cancel` and defers a KeyboardInterrupt. A forked child
// does not have the client's threads, so it destroys nothing.
template <typename Value, void (*Wait)(Value&), void (*Cancel)(Value&)>
struct InterruptibleDeleter {
  void operator()(Value* value) const {
    if (getpid() != process_id) return;
    const GilRelease release;
    try {
      Wait(*value);
    } catch (const pybind11::error_already_set&) {
      Cancel(*value);
      PyErr_SetInterrupt();
    } catch (const std::exception&) {
      // No caller is left to get the failure.
    }
    delete value;
  }

  pid_t process_id = getpid();
};

}  // namespace hulmesh::python
