#pragma once

#include <initializer_list>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

namespace hulmesh {

// Returns the object in a ZIP archive of torch.save, with tensors as nested lists. A dictionary
// keeps the values of `keys`; its other values become null. Executes nothing. Throws
// InvalidArgument, naming `name`.
[[nodiscard]] nlohmann::json ConvertTorchFileToJson(std::string_view content,
                                                    const std::string& name,
                                                    std::initializer_list<std::string_view> keys);

}  // namespace hulmesh
