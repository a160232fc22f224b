#pragma once

#include <cxxabi.h>
#include <pybind11/pybind11.h>
#include <unistd.h>

// An exiting interpreter ends each other thread that asks for the GIL with pthread_exit. Its stack
// unwinding would abort the process in a destructor, so these guards suspend the thread instead.
namespace hulmesh::python {

template <typename Function>
void AcquireGilOrSuspend(Function acquire) {
  try {
    acquire();
  } catch (const abi::__forced_unwind&) {
    while (true) pause();
  }
}

// Releases the GIL, which the thread holds, for its scope.
class GilRelease {
 public:
  GilRelease() : state_(PyEval_SaveThread()) {}
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease() {
    AcquireGilOrSuspend([this] { PyEval_RestoreThread(state_); });
  }

 private:
  PyThreadState* state_;
};

template <typename Function>
auto CallWithoutGil(Function function) {
  const GilRelease release;
  return function();
}

}  // namespace hulmesh::python
