#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace hulmesh {

// Returns the metrics of a status document with details, in Prometheus's text format 0.0.4. A
// metric is absent while its field is absent or null.
[[nodiscard]] std::string FormatPrometheusMetrics(const nlohmann::json& document);

}  // namespace hulmesh
