#include "importer/capture_reader.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "importer/input_formats.h"

namespace hulmesh {
namespace {

using nlohmann::json;

// Batch APIs wrap a response in a few objects; nothing real is nested deeper.
constexpr int kMaxSearchDepth = 16;

void RequireShape(std::size_t layer_count, std::size_t top_k, const std::string& name,
                  Capture& capture) {
  Require(layer_count >= 1 && layer_count <= kMaxLayerCount && top_k >= 1 && top_k <= kMaxTopK,
          "{} has layers={} and top_k={}; expected [tokens, layers, top_k] with layers in [1, {}] "
          "and top_k in [1, {}]",
          name, layer_count, top_k, kMaxLayerCount, kMaxTopK);
  if (capture.expert_ids.empty()) {
    capture.layer_count = layer_count;
    capture.top_k = top_k;
  }
  Require(layer_count == capture.layer_count && top_k == capture.top_k,
          "{} has layers={} and top_k={}, but earlier tokens have layers={} and top_k={}", name,
          layer_count, top_k, capture.layer_count, capture.top_k);
}

void AppendExpertId(std::int64_t expert, const std::string& name, Capture& capture) {
  Require(expert >= kNoExpert && expert < kMaxExpertCount, "{} has expert id {}, outside [-1, {})",
          name, expert, kMaxExpertCount);
  capture.expert_ids.push_back(static_cast<ExpertId>(expert));
}

void AppendNpyFile(std::string_view content, const std::string& name, Capture& capture) {
  const NpyArray array = ParseNpyFile(content, name);
  array.RequireIntegers();
  const std::vector<std::size_t>& shape = array.GetShape();
  Require(shape.size() == 3, "{} has shape [{}]; expected [tokens, layers, top_k]", name,
          fmt::join(shape, ", "));
  RequireShape(shape[1], shape[2], name, capture);
  const std::vector<std::size_t>& strides = array.GetStrides();
  for (std::size_t token = 0; token < shape[0]; ++token) {
    for (std::size_t layer = 0; layer < shape[1]; ++layer) {
      for (std::size_t slot = 0; slot < shape[2]; ++slot) {
        const std::size_t offset = token * strides[0] + layer * strides[1] + slot * strides[2];
        AppendExpertId(array.GetInteger(offset), name, capture);
      }
    }
  }
}

void AppendNestedLists(const json& tokens, const std::string& name, Capture& capture) {
  for (const json& layers : tokens) {
    Require(layers.is_array() && !layers.empty(), "{} is not a list of [tokens, layers, top_k]",
            name);
    for (const json& slots : layers) {
      Require(slots.is_array(), "{} is not a list of [tokens, layers, top_k]", name);
      RequireShape(layers.size(), slots.size(), name, capture);
      for (const json& slot : slots) {
        if (!slot.is_number_integer() || slot.get<double>() > INT32_MAX) {
          throw InvalidArgument(fmt::format("{}: expected an integer expert id, found {}", name,
                                            slot.is_number() ? slot.dump() : slot.type_name()));
        }
        AppendExpertId(slot.get<std::int64_t>(), name, capture);
      }
    }
  }
}

// What the user and the enclosing objects of a response tell about an array without a header.
struct RawArrayDescription {
  RawCaptureShape shape;
  std::string dtype = "int32";
  std::size_t max_token_count = SIZE_MAX;
};

void UpdateDescription(const json& object, RawArrayDescription& description) {
  if (const auto dtype = object.find("routed_experts_dtype");
      dtype != object.end() && !dtype->is_null()) {
    description.dtype = dtype->get<std::string>();
  }
  const json& usage = object.contains("usage") ? object["usage"] : object;
  const auto prompt = usage.find("prompt_tokens");
  const auto completion = usage.find("completion_tokens");
  if (prompt != usage.end() && prompt->is_number_unsigned() && completion != usage.end() &&
      completion->is_number_unsigned()) {
    description.max_token_count = prompt->get<std::size_t>() + completion->get<std::size_t>();
  }
}

template <typename Element>
void AppendRawArray(std::string_view bytes, const std::string& name,
                    const RawArrayDescription& description, Capture& capture) {
  const RawCaptureShape& shape = description.shape;
  Require(shape.layer_count && shape.top_k,
          "{} holds expert ids without a shape, as SGLang sends them; give the model's "
          "num_hidden_layers as --model-layers and its num_experts_per_tok as --top-k",
          name);
  RequireShape(*shape.layer_count, *shape.top_k, name, capture);
  const std::size_t token_bytes = capture.layer_count * capture.top_k * sizeof(Element);
  Require(bytes.size() % token_bytes == 0,
          "{} has {} bytes, which is not a multiple of the {} bytes of a token with --model-layers "
          "{} and --top-k {}; --model-layers includes dense layers",
          name, bytes.size(), token_bytes, capture.layer_count, capture.top_k);
  Require(bytes.size() / token_bytes <= description.max_token_count,
          "{} would have {} tokens with --model-layers {} and --top-k {}, but prompt_tokens and "
          "completion_tokens add up to {}; check both options against the model",
          name, bytes.size() / token_bytes, capture.layer_count, capture.top_k,
          description.max_token_count);
  const auto* const data = reinterpret_cast<const std::uint8_t*>(bytes.data());
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(Element)) {
    AppendExpertId(LoadUnaligned<Element>(data + offset), name, capture);
  }
}

void AppendField(const json& value, const std::string& name, const RawArrayDescription& description,
                 Capture& capture) {
  if (value.is_array()) return AppendNestedLists(value, name, capture);
  Require(value.is_string(), "{} is a {}; expected base64 text or a list", name, value.type_name());
  const std::string bytes = DecodeBase64(value.get_ref<const std::string&>(), name);
  if (IsNpyFile(bytes)) return AppendNpyFile(bytes, name, capture);
  const std::string& dtype = description.dtype;
  if (dtype == "int32") return AppendRawArray<std::int32_t>(bytes, name, description, capture);
  if (dtype == "int16") return AppendRawArray<std::int16_t>(bytes, name, description, capture);
  if (dtype == "uint16") return AppendRawArray<std::uint16_t>(bytes, name, description, capture);
  Require(dtype == "uint8",
          "{} has routed_experts_dtype={:.20}; expected int32, int16, uint16 or uint8", name,
          dtype);
  AppendRawArray<std::uint8_t>(bytes, name, description, capture);
}

void SearchForFields(const json& value, int depth, const std::string& name,
                     RawArrayDescription description, Capture& capture) {
  if (depth > kMaxSearchDepth) return;
  UpdateDescription(value, description);
  for (const char* key : {"prompt_routed_experts", "routed_experts"}) {
    const auto field = value.find(key);
    if (field == value.end() || field->is_null()) continue;
    AppendField(*field, fmt::format("{}: {}", name, key), description, capture);
  }
  for (const json& child : value) {
    if (child.is_structured()) SearchForFields(child, depth + 1, name, description, capture);
  }
}

}  // namespace

void AppendCaptureFile(std::string_view content, const std::string& name,
                       const RawCaptureShape& raw_shape, Capture& capture) {
  const std::size_t previous_token_count = capture.GetTokenCount();
  if (IsNpyFile(content)) {
    AppendNpyFile(content, name, capture);
  } else {
    std::size_t document_count = 0;
    VisitJsonDocuments(content, name, [&](const json& document) {
      SearchForFields(document, 0, fmt::format("{} document {}", name, ++document_count),
                      {.shape = raw_shape}, capture);
    });
  }
  Require(capture.GetTokenCount() > previous_token_count,
          "{} has no tokens in a routed_experts field; start the server with "
          "--enable-return-routed-experts",
          name);
}

}  // namespace hulmesh
