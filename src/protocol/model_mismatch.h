#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "protocol/job_entries.h"

namespace hulmesh {

// Returns the failure of a step that needs `client`, although `other`, such as "the job", has the
// model of `other_key`.
[[nodiscard]] inline Failure MakeModelMismatch(const ClientDescription& client,
                                               std::string_view other, std::string_view other_key) {
  const auto describe_model = [](std::string_view key) {
    return IsUnnamedModel(key) ? std::string("no model_id") : fmt::format("model_id='{}'", key);
  };
  const bool lacks_id = client.model_id.empty() || IsUnnamedModel(other_key);
  return {FailureCode::kModelMismatch,
          fmt::format("{} has {}, {} {} has {}{}", client.process, describe_model(client.model_id),
                      client.model_id.empty() && IsUnnamedModel(other_key) ? "and" : "but", other,
                      describe_model(other_key),
                      lacks_id ? "; a client without a model_id matches no other, so pass the same "
                                 "model_id to all clients with the same weights"
                               : "")};
}

}  // namespace hulmesh
