#pragma once
#include <optional>
#include <string>
#include <vector>

// A CAD model in the text form of IFC (ISO 10303-21), read only as far as storing it needs.
namespace strake::bench::ifc {

// Such as #7=IFCWALL('2O2Fr$t4X7Zf8NOew3FLOH',#33,$,(#4,#5));
struct Entity {
  std::string text;                     // After the equals sign.
  std::vector<std::size_t> references;  // To places in the model, in order.

  [[nodiscard]] std::string type() const { return text.substr(0, text.find('(')); }
  [[nodiscard]] std::optional<std::string> global_id() const;
};

using Entities = std::vector<Entity>;

// Throws std::runtime_error if it is not such a model, or refers to an entity that it lacks.
[[nodiscard]] Entities parse(std::string_view file);

// The places of what has a GlobalId and a shape: walls, doors, furniture and the like.
[[nodiscard]] std::vector<std::size_t> elements(const Entities& model);

}  // namespace strake::bench::ifc
