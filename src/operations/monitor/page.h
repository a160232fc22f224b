#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

// Self-contained HTML pages. They embed their scripts and load nothing from other origins.
namespace hulmesh {

// `runs` is a list of results of LoadRunForPage.
[[nodiscard]] std::string RenderReportPage(const nlohmann::json& runs);

// The page holds no data of the cluster. It polls status.json with the token in its URL fragment.
[[nodiscard]] std::string RenderDashboardPage();

}  // namespace hulmesh
