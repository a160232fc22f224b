#include "operations/monitor/page.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <string_view>

namespace hulmesh {
namespace {

constexpr char kStyle[] =
#include "assets/style.css.inc"
    ;
constexpr char kChartLibrary[] =
#include "assets/chart.min.js.inc"
    ;
constexpr char kSharedScripts[] =
#include "assets/elements.js.inc"
// The order matters: later scripts use the constants of earlier ones.
#include "assets/charts.js.inc"
#include "assets/torus.js.inc"
#include "assets/tree.js.inc"
    ;
constexpr char kReportScript[] =
#include "assets/report.js.inc"
    ;
constexpr char kDashboardScript[] =
#include "assets/dashboard.js.inc"
    ;

constexpr std::string_view kPageFormat = R"(<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; connect-src 'self';
  img-src data:; script-src 'unsafe-inline'; style-src 'unsafe-inline'">
<link rel="icon" href="data:,">
<title>{title}</title>
<style>{style}</style>
<header><h1>{title}</h1><div id="controls"></div></header>
<main></main>
<script id="data" type="application/json">{data}</script>
<script>{chart_library}</script>
<script>"use strict";{shared_scripts}{page_script}</script>
</html>
)";

// "<" occurs in JSON only inside strings, where its escape is equivalent. Without that character,
// no string can close the script element or open a comment in it.
std::string FormatScriptData(const nlohmann::json& data) {
  std::string escaped;
  for (const char character : data.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)) {
    escaped += character == '<' ? std::string_view("\\u003c") : std::string_view(&character, 1);
  }
  return escaped;
}

std::string RenderPage(const char* title, const char* page_script, const nlohmann::json& data) {
  return fmt::format(
      kPageFormat, fmt::arg("title", title), fmt::arg("style", kStyle),
      fmt::arg("data", FormatScriptData(data)), fmt::arg("chart_library", kChartLibrary),
      fmt::arg("shared_scripts", kSharedScripts), fmt::arg("page_script", page_script));
}

}  // namespace

std::string RenderReportPage(const nlohmann::json& runs) {
  return RenderPage("Hulmesh report", kReportScript, runs);
}

std::string RenderDashboardPage() {
  return RenderPage("Hulmesh dashboard", kDashboardScript, nullptr);
}

}  // namespace hulmesh
