#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace hulmesh {

struct PickleValue {
  enum class Kind : std::uint8_t {
    kNone,
    kInteger,
    kFloat,
    kString,
    kSequence,      // A list or a tuple.
    kDictionary,    // `items` alternates keys and values.
    kGlobal,        // `text` is the module, a newline and the name.
    kCall,          // `text` is the global, and `items` are the arguments.
    kPersistentId,  // `items` are the elements of the id.
  };

  Kind kind = Kind::kNone;
  std::int64_t integer = 0;
  double floating_point = 0;
  std::string_view text;
  std::vector<std::size_t> items;  // Indexes into Pickle::values. They may form cycles.
};

struct Pickle {
  std::vector<PickleValue> values;
  std::size_t root_index = 0;
};

// Parses the opcodes that torch.save writes for containers, numbers and tensors. Imports and calls
// are only recorded. The result refers to `content`. Throws InvalidArgument, naming `name`.
[[nodiscard]] Pickle ParsePickle(std::string_view content, const std::string& name);

}  // namespace hulmesh
