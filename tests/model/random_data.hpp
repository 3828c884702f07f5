#pragma once
#include <map>
#include <set>
#include <string>

#include <strake/text.hpp>

#include "base/codec.hpp"
#include "model/owner.hpp"
#include "model/redo.hpp"
#include "support/dice.hpp"

// Random values of the model's types, with plain equivalents to compare them to.
namespace strake::test {

using PlainPage = std::map<Serial, std::pair<Kind, std::string>>;

// Few enough to collide, at both ends of the range.
inline const std::vector<Serial> serials = [] {
  std::vector<Serial> all(48);
  for (Serial i = 0; i < all.size(); ++i) all[i] = i < 32 ? i : i - 48;
  return all;
}();

inline Kind random_kind(Dice& dice) { return static_cast<Kind>(dice.below(3)); }

inline ObjectSet random_set(Dice& dice) {
  ObjectSet set;
  for (auto ranges = dice.below(6); ranges > 0; --ranges) {
    const std::size_t first = dice.below(serials.size());
    set.add({serials[first], serials[std::min(first + dice.below(5), serials.size() - 1)]});
  }
  return set;
}

inline PlainPage random_page(Dice& dice) {
  PlainPage page;
  for (auto count = dice.below(20); count > 0; --count) {
    page[dice.pick(serials)] = {random_kind(dice), dice.text(dice.below(30))};
  }
  return page;
}

inline Page build(const PlainPage& plain) {
  std::vector<Object> objects;
  for (const auto& [serial, value] : plain) {
    objects.push_back({serial, value.first, bytes_of(value.second)});
  }
  return Page::build(objects);
}

inline PlainPage plain(const Page& page) {
  PlainPage objects;
  for (const Object& object : page.objects()) {
    objects[object.serial] = {object.kind, std::string(text_of(object.bytes))};
  }
  return objects;
}

// Adds at least one record for `page`, and makes the same changes to `model`.
inline void add_random_changes(Dice& dice, PageId page, RedoBuilder& builder, PlainPage& model) {
  std::set<Serial> chosen;
  for (auto count = 1 + dice.below(10); count > 0; --count) chosen.insert(dice.pick(serials));
  for (const Serial serial : chosen) {
    const ObjectId id = object_id(page, serial);
    const std::string text = dice.text(dice.below(dice.one_in(2) ? 30 : 5));
    if (dice.one_in(4)) {
      builder.erase(id);
      model.erase(serial);
    } else if (dice.one_in(2)) {
      model[serial] = {random_kind(dice), text};
      builder.put(id, model[serial].first, bytes_of(text));
    } else {
      const auto offset = static_cast<std::uint32_t>(dice.one_in(10) ? ~0U : dice.below(10));
      builder.patch(id, offset, bytes_of(text));
      if (model.contains(serial) && offset + text.size() <= model[serial].second.size()) {
        model[serial].second.replace(offset, text.size(), text);
      }
    }
  }
}

inline Redo random_redo(Dice& dice) {
  RedoBuilder builder;
  PlainPage ignored;
  for (PageId page = 0; page < 4; ++page) {
    if (dice.one_in(2)) add_random_changes(dice, page, builder, ignored);
  }
  return builder.finish();
}

// Any value that the codec can carry, such as a message.
template <class T>
void randomize(Dice& dice, T& value);

inline void randomize(Dice& dice, bool& value) { value = dice.one_in(2); }
inline void randomize(Dice& dice, Owner& owner) {
  owner = {Owner::Kind::chunk, static_cast<PageId>(dice.below(1000))};
}

inline void randomize(Dice& dice, ObjectSet& value) { value = random_set(dice); }
inline void randomize(Dice& dice, Page& value) { value = build(random_page(dice)); }
inline void randomize(Dice& dice, Redo& value) { value = random_redo(dice); }
inline void randomize(Dice& dice, Buffer& value) { value = Buffer::copy(bytes_of(dice.text(9))); }

template <class T>
void randomize(Dice& dice, std::optional<T>& value) {
  if (dice.one_in(2)) randomize(dice, value.emplace());
}

template <class... T>
void randomize(Dice& dice, std::variant<T...>& value) {
  boost::mp11::mp_with_index<sizeof...(T)>(dice.below(sizeof...(T)), [&](auto index) {
    randomize(dice, value.template emplace<index>());
  });
}

template <class T>
void randomize(Dice& dice, T& value) {
  if constexpr (Scalar<T>) {
    value = load<T>(bytes_of(dice.text(sizeof value)).data());
  } else if constexpr (List<T>) {
    value.resize(dice.below(3));
    for (auto& element : value) randomize(dice, element);
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { randomize(dice, field); });
  }
}

template <class T>
T random_value(Dice& dice) {
  T value{};
  randomize(dice, value);
  return value;
}

}  // namespace strake::test
