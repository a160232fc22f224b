#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "tools/workload/npy_array.h"

namespace hulmesh {

// The experts that a model chose for a sequence of tokens.
struct Capture {
  std::size_t layer_count = 0;
  std::size_t top_k = 0;
  std::vector<ExpertId> expert_ids;  // [tokens, layer_count, top_k]

  [[nodiscard]] std::size_t GetTokenCount() const {
    return expert_ids.empty() ? 0 : expert_ids.size() / (layer_count * top_k);
  }
  [[nodiscard]] std::span<const ExpertId> GetRow(std::size_t token, std::size_t layer) const {
    return std::span(expert_ids).subspan((token * layer_count + layer) * top_k, top_k);
  }
};

// What the user tells about files that do not describe themselves.
struct CaptureOptions {
  // SGLang sends expert ids without their shape.
  std::optional<int> layer_count;  // With dense layers.
  std::optional<int> top_k;
  std::optional<bool> has_layers_first;  // The order of the axes in .npy and .npz files.
  std::string array_pattern = "*";       // A shell pattern that selects arrays of .npz files.
};

// Joins the tokens of capture files; docs/import.md lists the formats. All methods throw
// InvalidArgument.
class CaptureReader {
 public:
  explicit CaptureReader(CaptureOptions options) : options_(std::move(options)) {}

  // Throws if the file has no tokens, or its shape differs from that of earlier ones.
  void AppendFile(std::string_view content, const std::string& name);
  // Throws unless all layers have equally many tokens.
  [[nodiscard]] Capture TakeCapture();
  // Returns one line for each assumption that the reader made.
  [[nodiscard]] const std::set<std::string>& GetNotes() const { return notes_; }

 private:
  // What the enclosing objects of a response tell about an array without a header.
  struct RawArrayDescription {
    std::string dtype = "int32";
    std::size_t max_token_count = SIZE_MAX;
  };

  // Returns the ids of `layer`, to which the caller appends rows of `top_k` ids. `layer_count` is
  // that of the token, or empty for a row that stands alone.
  std::vector<ExpertId>& GetLayer(std::int64_t layer, std::optional<std::size_t> layer_count,
                                  std::size_t top_k, const std::string& name);
  [[nodiscard]] std::size_t CountIds() const;

  void AppendArchive(std::string_view content, const std::string& name);
  [[nodiscard]] bool HasLayersFirst(const std::vector<std::size_t>& shape);
  // Returns the layer that a file of [tokens, top_k] or its directory is named after, or else 0.
  [[nodiscard]] std::int64_t SelectLayerOfFile(const std::filesystem::path& path);
  // True for [tokens, top_k], and for [1, tokens, top_k] if `label` names a layer.
  [[nodiscard]] bool IsOneLayer(const NpyArray& array, const std::string& label) const;
  // `layer` is set for an array of one layer.
  void AppendSavedArray(const NpyArray& array, std::optional<std::int64_t> layer);
  void AppendArray(const NpyArray& array, bool has_layers_first);

  void SearchDocument(const nlohmann::json& value, int depth, const std::string& name,
                      RawArrayDescription description);
  void AppendTokenRecord(const nlohmann::json& record, const std::string& name);
  void AppendResponseField(const nlohmann::json& value, const std::string& name,
                           const RawArrayDescription& description);
  template <typename Element>
  void AppendRawArray(std::string_view bytes, const std::string& name, std::size_t max_token_count);
  void AppendToken(const nlohmann::json& layers, const std::string& name);
  void AppendRow(const nlohmann::json& slots, std::int64_t layer,
                 std::optional<std::size_t> layer_count, const std::string& name);

  CaptureOptions options_;
  std::optional<std::size_t> layer_count_;
  std::optional<std::size_t> top_k_;
  std::map<std::int64_t, std::vector<ExpertId>> layers_;  // [tokens, top_k] by layer number.
  std::set<std::string> notes_;
};

}  // namespace hulmesh
