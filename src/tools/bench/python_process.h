#pragma once

#include <sys/types.h>

#include <string>

#include "hulmesh/types.h"
#include "io/file_descriptor.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// A Python interpreter that runs a user's expert function; python/hulmesh/_expert_process.py is the
// other end. Not thread-safe.
class PythonProcess {
 public:
  // `function` is "module:function". Throws IoError if `interpreter` cannot be started.
  PythonProcess(const std::string& interpreter, const std::string& function,
                const ClusterConfig& config);
  PythonProcess(const PythonProcess&) = delete;
  PythonProcess& operator=(const PythonProcess&) = delete;
  ~PythonProcess();

  // Call it once before RunBatch. Throws Error if the function cannot be imported.
  void WaitUntilReady() { ReceiveStatus(); }
  // Throws Error if the function raises an exception or the process ends.
  void RunBatch(const ExpertBatch& batch);

 private:
  void SendBytes(std::span<const std::byte> bytes);
  void ReceiveBytes(std::span<std::byte> bytes);
  void ReceiveStatus();

  std::string function_;
  FileDescriptor socket_;
  pid_t pid_ = 0;
};

}  // namespace hulmesh
