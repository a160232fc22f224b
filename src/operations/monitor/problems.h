#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace hulmesh {

// Returns the field `problems` for the other fields of a status document: a list of {kind,
// is_critical, message}, the critical ones first. A problem is critical if tokens are refused,
// steps cannot commit, or the loss of one more machine can lose a result.
[[nodiscard]] nlohmann::json ListProblems(const nlohmann::json& document);

// Returns {kind, is_critical} for each kind that ListProblems knows.
[[nodiscard]] nlohmann::json ListProblemKinds();

// Returns text such as "1, 2, 3 and 40 more" for a list of numbers or strings.
[[nodiscard]] std::string FormatList(const nlohmann::json& list);

}  // namespace hulmesh
