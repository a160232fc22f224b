#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

namespace hulmesh {

// Runs tasks in order on one thread, which starts at once, so that a task needs no new one. The
// destructor waits for all.
class TaskThread {
 public:
  // `task` must not throw.
  void AddTask(std::function<void()> task) {
    {
      const std::lock_guard lock(mutex_);
      tasks_.push_back(std::move(task));
    }
    has_task_.notify_one();
  }

 private:
  void RunTasks(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (has_task_.wait(lock, stop_token, [&] { return !tasks_.empty(); })) {
      std::function<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      std::exchange(task, nullptr)();
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any has_task_;
  std::deque<std::function<void()>> tasks_;
  std::jthread thread_{std::bind_front(&TaskThread::RunTasks, this)};
};

}  // namespace hulmesh
