#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "tools/workload/npy_array.h"

// The containers in which captures and placements arrive. `name` appears in error messages, and all
// functions throw InvalidArgument.
namespace hulmesh {

[[nodiscard]] bool IsNpyFile(std::string_view content);
// The result refers to `content`.
[[nodiscard]] NpyArray ParseNpyFile(std::string_view content, const std::string& name);
// Returns a .npy file of 1 to `max_axis_count` non-empty axes as nested lists. `expected_shape`
// ends the message for any other shape.
[[nodiscard]] nlohmann::json ConvertNpyToJson(std::string_view content, const std::string& name,
                                              std::size_t max_axis_count,
                                              std::string_view expected_shape);
// Returns true if the .npy file's elements are integers, whether or not the rest is valid.
[[nodiscard]] bool HasIntegerType(std::string_view content);
[[nodiscard]] bool IsZipArchive(std::string_view content);
// Calls `visit` with the name and the content of each entry of a ZIP archive, in order.
void VisitZipEntries(std::string_view content, const std::string& name,
                     const std::function<void(std::string_view, std::string)>& visit);
// Calls `visit` with the name and the .npy file of each array of a .npz file, in order.
void VisitNpzArrays(std::string_view content, const std::string& name,
                    const std::function<void(const std::string&, std::string_view)>& visit);
// Rejects gzip files and plain pickles, with advice on how to convert them.
void RejectBinaryFormats(std::string_view content, const std::string& name);

// Calls `visit` for each value of a JSON or JSON Lines file, in order.
void VisitJsonDocuments(std::string_view content, const std::string& name,
                        const std::function<void(const nlohmann::json&)>& visit);

[[nodiscard]] std::string DecodeBase64(const std::string& text, const std::string& name);

}  // namespace hulmesh
