#include "io/scheduling.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace hulmesh {
namespace {

// The first version of struct sched_attr, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::int64_t runtime_nanoseconds = 0;
  std::uint64_t deadline_nanoseconds = 0;
  std::uint64_t period_nanoseconds = 0;
};

}  // namespace

void SetTimeSlice(Duration time_slice) {
  SchedulingAttributes attributes;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.runtime_nanoseconds = time_slice.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace hulmesh
