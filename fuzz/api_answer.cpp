// Any bytes as a host's answer to a client.
#include "api/json.hpp"
#include "base/error.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vplc;
  const std::string text(data, data + size);
  if (const auto reply = api::decode_reply(text)) {
    VPLC_INVARIANT(api::decode_reply(encode(*reply))->result == reply->result);
  }
  if (const auto report = api::decode_report(text)) {
    const plant::Plant plant{.hosts = {{.name = "a"}}, .controllers = {{.id = 1, .seats = {0}}}};
    VPLC_INVARIANT(!to_json(plant, api::merge(plant, {report})).empty());
  }
  return 0;
}
