// A vendor's GSDML file. A station must come out the same from its excerpt, and so must the
// excerpt.
#include "base/error.hpp"
#include "plant/gsdml/assembly.hpp"

namespace {

using namespace vplc;
using namespace vplc::plant::gsdml;

struct Outcome {
  ProfinetStation station;
  Duration cycle{};
  std::string excerpt;

  bool operator==(const Outcome&) const = default;
};

Outcome outcome_of(std::string_view file, const Order& order) {
  const Catalog catalog(file, vplc::kNewestLevel);
  Outcome outcome;
  Used used;
  outcome.cycle = assemble(catalog, order, outcome.station, used);
  outcome.excerpt = catalog.excerpt(used);
  return outcome;
}

}  // namespace

// The names are those of tests/plant/mock_station.xml, which makes a good seed.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::array<Order, 4> orders{{
      {},
      {{"Head"},
       {{"DI 16"},
        {"AI2", 4, {{"Channel 1/Range", "4..20 mA"}, {"Offset", Number(-3)}, {"Label", "a"}}}}},
      {{"Head"}, {{"Drive", {}, {}, {{"Telegram 1"}, {"none", 4}}}}},
      {{"Head"}, {{"AI2", 1, {{"No such", Number(1)}}}}},
  }};
  for (const Order& order : orders) {
    Outcome whole;
    try {
      whole = outcome_of({reinterpret_cast<const char*>(data), size}, order);
    } catch (const InputError&) {
      continue;
    }
    VPLC_INVARIANT(outcome_of(whole.excerpt, order) == whole);
  }
  return 0;
}
