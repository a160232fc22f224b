#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>

namespace hulmesh::python {

// Limits the concurrent calls of the Python functions. More native threads than that gather rows,
// weight outputs and send them meanwhile.
class CallLimiter {
 public:
  explicit CallLimiter(int call_count) : free_count_(call_count) {}

  template <typename Function>
  void Call(const Function& function) {
    {
      std::unique_lock lock(mutex_);
      is_free_.wait(lock, [&] { return free_count_ > 0; });
      --free_count_;
    }
    const std::unique_ptr<CallLimiter, Releaser> releaser(this);
    function();
  }

 private:
  struct Releaser {
    void operator()(CallLimiter* limiter) const {
      const std::lock_guard lock(limiter->mutex_);
      ++limiter->free_count_;
      limiter->is_free_.notify_one();
    }
  };

  std::mutex mutex_;
  std::condition_variable is_free_;
  int free_count_;
};

}  // namespace hulmesh::python
