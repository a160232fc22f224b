#include "tools/importer/capture_reader.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "base/check.h"
#include "tools/importer/input_formats.h"

namespace hulmesh {
namespace {

using nlohmann::json;

// Batch APIs wrap a response in a few objects; nothing real is nested deeper.
constexpr int kMaxSearchDepth = 16;
// No published model has more layers, so a longer axis counts tokens.
constexpr std::size_t kMaxPlausibleLayerCount = 128;

ExpertId ConvertToExpertId(std::int64_t expert, const std::string& name) {
  Require(expert >= kNoExpert && expert < kMaxExpertCount, "{} has expert id {}, outside [-1, {})",
          name, expert, kMaxExpertCount);
  return static_cast<ExpertId>(expert);
}

std::int64_t GetInteger(const json& value, std::string_view meaning, const std::string& name) {
  if (!value.is_number_integer() || value.get<double>() > INT32_MAX) {
    throw InvalidArgument(fmt::format("{}: expected an integer {}, found {}", name, meaning,
                                      value.is_number() ? value.dump() : value.type_name()));
  }
  return value.get<std::int64_t>();
}

// Returns the last layer number in a label such as "layer_12_ids" or "layer_idx=12".
std::optional<std::int64_t> FindLayerNumber(const std::string& label) {
  static const std::regex kPattern(R"(layers?(?:[_. -]?(?:id|idx|index))?[_. =-]?([0-9]{1,9}))",
                                   std::regex::icase);
  std::optional<std::int64_t> layer;
  for (std::sregex_iterator match(label.begin(), label.end(), kPattern), end; match != end; ++match)
    layer = std::stoll((*match)[1]);
  return layer;
}

// Also accepts a bare number, such as "12".
std::optional<std::int64_t> ParseLayerLabel(const std::string& label) {
  static const std::regex kNumber("[0-9]{1,9}");
  return std::regex_match(label, kNumber) ? std::stoll(label) : FindLayerNumber(label);
}

bool IsListOfLists(const json& value) {
  return value.is_array() && !value.empty() && value.front().is_array();
}

}  // namespace

void CaptureReader::AppendFile(std::string_view content, const std::string& name) {
  const std::size_t previous_id_count = CountIds();
  if (IsNpyFile(content)) {
    const NpyArray array = ParseNpyFile(content, name);
    const bool is_one_layer = IsOneLayer(array, std::filesystem::path(name).stem());
    AppendSavedArray(array, is_one_layer ? std::optional(SelectLayerOfFile(name)) : std::nullopt);
  } else if (IsZipArchive(content)) {
    AppendArchive(content, name);
  } else {
    std::size_t document_count = 0;
    VisitJsonDocuments(content, name, [&](const json& document) {
      SearchDocument(document, 0, fmt::format("{} document {}", name, ++document_count), {});
    });
  }
  Require(CountIds() > previous_id_count,
          "{} has no tokens: expected topk_ids, layers, lists by layer number, or routed_experts, "
          "which a server sends with --enable-return-routed-experts",
          name);
}

Capture CaptureReader::TakeCapture() {
  Require(!layers_.empty(), "no capture file was given");
  Capture capture{.layer_count = layers_.size(), .top_k = top_k_.value_or(1)};
  const auto& [first_layer, first_ids] = *layers_.begin();
  for (const auto& [layer, ids] : layers_) {
    Require(ids.size() == first_ids.size(),
            "layer {} has {} tokens, but layer {} has {}; each token needs a row in every layer",
            layer, ids.size() / capture.top_k, first_layer, first_ids.size() / capture.top_k);
  }
  capture.expert_ids.reserve(CountIds());
  for (std::size_t offset = 0; offset < first_ids.size(); offset += capture.top_k) {
    for (const auto& [layer, ids] : layers_) {
      std::ranges::copy(std::span(ids).subspan(offset, capture.top_k),
                        std::back_inserter(capture.expert_ids));
    }
  }
  layers_.clear();
  return capture;
}

std::vector<ExpertId>& CaptureReader::GetLayer(std::int64_t layer,
                                               std::optional<std::size_t> layer_count,
                                               std::size_t top_k, const std::string& name) {
  Require(top_k >= 1 && top_k <= kMaxTopK, "{} has top_k={}; expected a value in [1, {}]", name,
          top_k, kMaxTopK);
  Require(top_k == top_k_.value_or(top_k), "{} has top_k={}, but earlier tokens have top_k={}",
          name, top_k, top_k_.value_or(0));
  top_k_ = top_k;
  if (layer_count) {
    Require(layer_count == layer_count_.value_or(*layer_count),
            "{} has layers={}, but earlier tokens have layers={}", name, *layer_count,
            layer_count_.value_or(0));
    layer_count_ = layer_count;
  }
  std::vector<ExpertId>& ids = layers_[layer];
  Require(layers_.size() <= kMaxLayerCount, "{} has more than {} layers", name, kMaxLayerCount);
  return ids;
}

std::size_t CaptureReader::CountIds() const {
  std::size_t count = 0;
  for (const auto& [layer, ids] : layers_) count += ids.size();
  return count;
}

void CaptureReader::AppendArchive(std::string_view content, const std::string& name) {
  std::optional<std::string> first_label;
  std::optional<std::int64_t> file_layer;
  VisitNpzArrays(content, name, [&](const std::string& label, std::string_view member) {
    if (fnmatch(options_.array_pattern.c_str(), label.c_str(), 0) != 0 || !HasIntegerType(member)) {
      return;
    }
    const NpyArray array = ParseNpyFile(member, fmt::format("{}: array {}", name, label));
    if (array.GetShape().size() < 2) return;
    try {
      const bool is_one_layer = IsOneLayer(array, label);
      std::optional<std::int64_t> layer = is_one_layer ? ParseLayerLabel(label) : std::nullopt;
      if (!layer && is_one_layer) {
        if (!file_layer) file_layer = SelectLayerOfFile(name);
        layer = file_layer;
      }
      AppendSavedArray(array, layer);
    } catch (const InvalidArgument& error) {
      throw InvalidArgument(
          fmt::format("{}; if only some arrays hold expert ids, select them with --array PATTERN",
                      error.what()));
    }
    if (!first_label) {
      first_label = label;
    } else {
      notes_.insert(
          fmt::format("Joined the arrays of {}, starting with {}; --array PATTERN selects some.",
                      name, *first_label));
    }
  });
  Require(first_label.has_value(),
          "{} has no integer array with 2 or 3 axes whose name matches --array '{}'", name,
          options_.array_pattern);
}

bool CaptureReader::HasLayersFirst(const std::vector<std::size_t>& shape) {
  if (options_.has_layers_first) return *options_.has_layers_first;
  if (shape[0] > kMaxPlausibleLayerCount) return false;
  const bool has_layers_first = shape[1] > kMaxPlausibleLayerCount;
  notes_.insert(has_layers_first ? "Read arrays with a long second axis as [layers, tokens, "
                                   "top_k]; --first-axis tokens changes that."
                                 : "Read arrays with two short axes as [tokens, layers, top_k]; "
                                   "--first-axis layers changes that.");
  return has_layers_first;
}

std::int64_t CaptureReader::SelectLayerOfFile(const std::filesystem::path& path) {
  std::optional<std::int64_t> layer = FindLayerNumber(path.stem());
  if (!layer) layer = FindLayerNumber(path.parent_path().filename());
  if (!layer) {
    layer = ParseLayerLabel(path.stem());
    if (layer) {
      notes_.insert(
          "Read file names that are numbers as layers; to join parts of one layer, name them like "
          "layer0_part1.npy.");
    }
  }
  if (layers_.contains(layer.value_or(0))) {
    notes_.insert(
        "Joined several files of [tokens, top_k] into one layer; if they are different layers, "
        "name them like layer12.npy.");
  }
  return layer.value_or(0);
}

bool CaptureReader::IsOneLayer(const NpyArray& array, const std::string& label) const {
  const std::vector<std::size_t>& shape = array.GetShape();
  const std::optional<std::int64_t> number = FindLayerNumber(label);
  if (shape.size() != 3 || !number || options_.has_layers_first) return shape.size() == 2;
  // A name such as layers58 may count the layers.
  Require(shape[0] == 1 || std::cmp_equal(*number, shape[0]) || std::cmp_equal(*number, shape[1]),
          "{} is named after layer {}, but has shape [{}]; save one layer as [tokens, top_k], or "
          "pass --first-axis if it has all layers",
          array.GetName(), *number, fmt::join(shape, ", "));
  return shape[0] == 1;
}

void CaptureReader::AppendSavedArray(const NpyArray& array, std::optional<std::int64_t> layer) {
  array.RequireIntegers();
  if (!layer)
    return AppendArray(array, array.GetShape().size() == 3 && HasLayersFirst(array.GetShape()));
  const auto shape = std::span(array.GetShape()).last(2);
  const auto strides = std::span(array.GetStrides()).last(2);
  std::vector<ExpertId>& ids = GetLayer(*layer, std::nullopt, shape[1], array.GetName());
  for (std::size_t index = 0; index < shape[0] * shape[1]; ++index) {
    const std::size_t offset = index / shape[1] * strides[0] + index % shape[1] * strides[1];
    ids.push_back(ConvertToExpertId(array.GetInteger(offset), array.GetName()));
  }
}

void CaptureReader::AppendArray(const NpyArray& array, bool has_layers_first) {
  array.RequireIntegers();
  const std::string& name = array.GetName();
  const std::vector<std::size_t>& shape = array.GetShape();
  Require(shape.size() == 3,
          "{} has shape [{}]; expected [tokens, layers, top_k], [layers, tokens, top_k] or "
          "[tokens, top_k]",
          name, fmt::join(shape, ", "));
  const std::vector<std::size_t>& strides = array.GetStrides();
  const int layer_axis = has_layers_first ? 0 : 1;
  for (std::size_t layer = 0; layer < shape[layer_axis]; ++layer) {
    std::vector<ExpertId>& ids =
        GetLayer(static_cast<std::int64_t>(layer), shape[layer_axis], shape[2], name);
    for (std::size_t token = 0; token < shape[1 - layer_axis]; ++token) {
      const std::size_t start = layer * strides[layer_axis] + token * strides[1 - layer_axis];
      for (std::size_t slot = 0; slot < shape[2]; ++slot) {
        ids.push_back(ConvertToExpertId(array.GetInteger(start + slot * strides[2]), name));
      }
    }
  }
}

void CaptureReader::SearchDocument(const json& value, int depth, const std::string& name,
                                   RawArrayDescription description) {
  if (depth > kMaxSearchDepth) return;
  if (value.contains("topk_ids")) return AppendTokenRecord(value, name);
  if (value.contains("layers") && IsListOfLists(value["layers"]))
    return AppendToken(value["layers"], name);
  if (const auto dtype = value.find("routed_experts_dtype");
      dtype != value.end() && !dtype->is_null()) {
    description.dtype = dtype->get<std::string>();
  }
  const json& usage = value.contains("usage") ? value["usage"] : value;
  const auto prompt = usage.find("prompt_tokens");
  const auto completion = usage.find("completion_tokens");
  if (prompt != usage.end() && prompt->is_number_unsigned() && completion != usage.end() &&
      completion->is_number_unsigned()) {
    description.max_token_count = prompt->get<std::size_t>() + completion->get<std::size_t>();
  }
  for (const char* key : {"prompt_routed_experts", "routed_experts"}) {
    const auto field = value.find(key);
    if (field == value.end() || field->is_null()) continue;
    AppendResponseField(*field, fmt::format("{}: {}", name, key), description);
  }
  for (const auto& [key, child] : value.items()) {
    const bool may_be_layer = depth == 0 && value.is_object() && IsListOfLists(child);
    if (const auto layer = may_be_layer ? ParseLayerLabel(key) : std::nullopt) {
      for (const json& slots : child) AppendRow(slots, *layer, std::nullopt, name);
    } else if (child.is_structured()) {
      SearchDocument(child, depth + 1, name, description);
    }
  }
}

void CaptureReader::AppendTokenRecord(const json& record, const std::string& name) {
  std::optional<std::int64_t> layer;
  for (const char* key : {"layer", "layer_id", "layer_idx", "layer_index"}) {
    if (record.contains(key)) layer = GetInteger(record[key], key, name);
  }
  const json& ids = record["topk_ids"];
  if (!IsListOfLists(ids)) {
    if (!layer) notes_.insert("Read all topk_ids without a field named layer as one layer.");
    return AppendRow(ids, layer.value_or(0), std::nullopt, name);
  }
  if (layer) {
    for (const json& slots : ids) AppendRow(slots, *layer, std::nullopt, name);
  } else {
    notes_.insert("Read each topk_ids without a layer field as one token's [layers, top_k].");
    AppendToken(ids, name);
  }
}

template <typename Element>
void CaptureReader::AppendRawArray(std::string_view bytes, const std::string& name,
                                   std::size_t max_token_count) {
  Require(options_.layer_count && options_.top_k,
          "{} holds expert ids without a shape, as SGLang sends them; give the model's "
          "num_hidden_layers as --model-layers and its num_experts_per_tok as --top-k",
          name);
  const std::size_t layer_count = options_.layer_count.value_or(1);
  const std::size_t top_k = options_.top_k.value_or(1);
  const std::size_t token_bytes = layer_count * top_k * sizeof(Element);
  Require(bytes.size() % token_bytes == 0,
          "{} has {} bytes, which is not a multiple of the {} bytes of a token with --model-layers "
          "{} and --top-k {}; --model-layers includes dense layers",
          name, bytes.size(), token_bytes, layer_count, top_k);
  Require(bytes.size() / token_bytes <= max_token_count,
          "{} would have {} tokens with --model-layers {} and --top-k {}, but prompt_tokens and "
          "completion_tokens add up to {}; check both options against the model",
          name, bytes.size() / token_bytes, layer_count, top_k, max_token_count);
  // A whole capture has all tokens but the last. One that starts later has fewer.
  const std::size_t id_count = bytes.size() / sizeof(Element);
  const std::size_t whole_token_count = max_token_count - 1;
  Require(id_count == 0 || bytes.size() / token_bytes >= whole_token_count ||
              id_count % whole_token_count != 0,
          "{} would have {} tokens with --model-layers {} and --top-k {}, but its size fits the {} "
          "routed tokens of prompt_tokens and completion_tokens; check both options against the "
          "model, or remove those counts if the capture starts later",
          name, bytes.size() / token_bytes, layer_count, top_k, whole_token_count);
  const auto* element = reinterpret_cast<const std::uint8_t*>(bytes.data());
  for (std::size_t row = 0; row < id_count / top_k; ++row) {
    std::vector<ExpertId>& ids =
        GetLayer(static_cast<std::int64_t>(row % layer_count), layer_count, top_k, name);
    for (std::size_t slot = 0; slot < top_k; ++slot, element += sizeof(Element)) {
      ids.push_back(ConvertToExpertId(LoadUnaligned<Element>(element), name));
    }
  }
}

void CaptureReader::AppendResponseField(const json& value, const std::string& name,
                                        const RawArrayDescription& description) {
  if (value.is_array()) {
    for (const json& layers : value) AppendToken(layers, name);
    return;
  }
  Require(value.is_string(), "{} is a {}; expected base64 text or a list", name, value.type_name());
  const std::string bytes = DecodeBase64(value.get_ref<const std::string&>(), name);
  if (IsNpyFile(bytes)) return AppendArray(ParseNpyFile(bytes, name), false);
  const auto& [dtype, max_token_count] = description;
  if (dtype == "int32") return AppendRawArray<std::int32_t>(bytes, name, max_token_count);
  if (dtype == "int16") return AppendRawArray<std::int16_t>(bytes, name, max_token_count);
  if (dtype == "uint16") return AppendRawArray<std::uint16_t>(bytes, name, max_token_count);
  Require(dtype == "uint8",
          "{} has routed_experts_dtype={:.20}; expected int32, int16, uint16 or uint8", name,
          dtype);
  AppendRawArray<std::uint8_t>(bytes, name, max_token_count);
}

void CaptureReader::AppendToken(const json& layers, const std::string& name) {
  Require(IsListOfLists(layers), "{} is not a list of [tokens, layers, top_k]", name);
  std::int64_t layer = 0;
  for (const json& slots : layers) AppendRow(slots, layer++, layers.size(), name);
}

void CaptureReader::AppendRow(const json& slots, std::int64_t layer,
                              std::optional<std::size_t> layer_count, const std::string& name) {
  Require(slots.is_array(), "{}: expected a list of expert ids, found {}", name, slots.type_name());
  std::vector<ExpertId>& ids = GetLayer(layer, layer_count, slots.size(), name);
  for (const json& slot : slots)
    ids.push_back(ConvertToExpertId(GetInteger(slot, "expert id", name), name));
}

}  // namespace hulmesh
